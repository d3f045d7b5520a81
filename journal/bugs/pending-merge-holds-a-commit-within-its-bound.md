# A pending merge's expressions held other writes for seconds

Found in the project's own records, as what [an earlier fix](costly-check-of-a-pending-merge-hangs-production.md) left. The leader counted a commit's work off its loop, and then did it all again on the loop, for up to 2 s by that count.

**Why not a lower bound.** The count is too low for JSON. These are processor times for one value of 1 MB, on a busy machine:

| expression | counted, ms | taken, ms |
| --- | --- | --- |
| `text` to `jsonb`; `jsonb` to `text` | 27; 30 | 87; 94 |
| `jsonb_set` | 21 | 77 |
| `regexp_replace` of tags | 77 | 33 |
| `lower`; `md5` | 4; 2 | 4; 3 |
| `substring(v, 1, 10)` | 20 | 0.3 |

So a bound that keeps 300 ms would refuse a conversion beside one update of a document of 2 MB, which 0.4.0 merged.

**Fix.** The count keeps its costly results (`Foresight`), and the leader's trees take them when the commit is applied. They are pure functions of a row, so no format changes, and a result that is missing is computed as before. They share the heap of compiled expressions, and go with their switch. Followers log and vote while they compute, so they hold nobody up. On a busy machine with three replicas, the script's slowest write took 102 ms beside an insert of 7 s. Before, with one replica on a busier one, it took 10 s.

A large transaction was counted for only 3 s. Its commit still waits no longer, but the count goes on ahead of its drain.

**Tried and dropped.** The same account for the trees that are kept for a revert, with a command that lets them go. No trigger showed a hold without it: [only cheap ways back are kept](dropped-check-hangs-production-across-restarts.md).

**What stays** is in the [known issues](../../docs/known-issues.md#writes-that-wait): results that do not fit the heap's share, and a commit that meets the swap or a new leader. One that was prepared before the switch began is still not counted.

**Tests.** `ForesightTest`, `CostlyShadowsTest` and the script.
