# A node on another cluster's folder joined, led, and served that cluster's rows

Found by independent model-run testing of 03e44ccd.

**How it showed.** One node of three was started on the folder of its namesake in a second cluster. `status` said that all was up, and production answered with
30 of the other cluster's rows.

**Cause.** Nothing named a group. Every log starts with terms 1, 2 and so on, so the foreign log passed for a prefix of the group's.

**Fix.** A leader that has no id for its group draws one. Replicas save it before that leader's entries, and it is settled when the leader first commits.
Settling matters: a first leader that died alone with its id would otherwise be a stranger for ever. Reports, vote requests and entries carry the id. A replica
with another settled id is not heard, also with `--accept-data-loss`, and its `status` says why. An empty replica that hears two ids waits. The id is not taken
from the certificate authority, which may be replaced. Each message of entries is about 10 bytes longer.

**Test.** `TwoHistoriesSimulationTest.aDiskOfAnotherClusterTakesNoPartEvenWithAnOverride`.

**Left open.** A group of one has no peer to compare with. A cluster that was started from a copy of another has that one's ids, which is
[another bug](folder-of-a-copied-cluster-passes-for-the-original.md).
