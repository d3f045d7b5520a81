# The branch cluster kept its users and branches when production and the catalog were put back

A lead from the project's own records, repeated on 3419548c.

**How it showed.** `user remove` exited 0, and that user still logged in to branches, as did two that the catalog no longer knew. `branch create` failed and said to drop every branch, but `branch list` was empty.
Each try took a number that a later branch had had, and one so dropped that branch unasked.

**Cause.** Branch shards ignore users and orders whose numbers are not above those that they have seen. The catalog compared its counters only with production's.

**Fix.** Each new leader of the catalog asks the branch shards for their highest number, their version and hash of the users, and their branches. It moves its counters past theirs, and lists the branches that only they know as forgotten, to be queried and dropped.
It does so only once every shard of production has shown that the catalog is not older than production, since moving the counters would hide that. A leap is at most 2^32, so the branch cluster cannot use a counter up.

**Cost.** After a change of leader, commands wait up to a second for a branch shard that is down, now also when there is no branch.

**What is left.** While a shard of either cluster is down after such a restore, commands still take the old numbers.

**Tests.** `RestoreTest.aBranchThatOnlyItsShardsKnowIsListedSoThatItCanBeDropped`, `RestoreTest.theBranchClusterTakesTheUsersOfACatalogThatWasPutBackWithProduction`, and the script.
