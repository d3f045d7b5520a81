# The real upgrade

**The problem.** The released folders stopped at 0.3.0, and the rolling upgrade went to a made-up build that differed in one field. So no test met a message that really lacked its gate. And 61 gates still served clusters that might go back to 0.4.0.

## Dropping version 5

The gates went, with the check of views that 0.4.0 could not read: about 400 lines. Every reader stays. Raising the oldest version was not only a change of one number:

| It would have | Now |
| --- | --- |
| Started the catalog's state at version 6, since that was "the oldest". A replica on this build would then replay early entries otherwise than one on 0.5.0 | The first state is 5 for good. The first leader on this build logs 6, which is safe without waiting: whoever has spoken to it has bound 6 |
| Run the trial of old folders on those of 0.4.0. It takes its shards from the cluster file, which is wrong after a move, and it would have trusted digests that 0.5.0 had set aside | Only folders from before moves get the trial |
| [Stranded a node](bugs/restart-closes-a-folder-to-its-running-cluster.md) that was restarted in a cluster of 0.4.0 | `restart` refuses |

Refusing a 0.5.0 node that still writes 5 at its greeting was considered. One with an empty disk says the same, and must be let in.

## Against real releases

`scripts/released-build` builds a release from git's history, in about 90 processor-seconds, once. Jars in the repository would have saved that, and cost their size for ever.

`RollingUpgradeTest` has four clusters, because a message is only caught if its sender is new and its receiver old:

| mix | catches |
| --- | --- |
| New shard nodes under the old catalog and gateways, and one going back | answers, log entries and the first copy |
| A new catalog and gateways over mostly old shard nodes | requests, and the catalog's entries |
| All new before the finish, killed, and then all old | files and keys in the store |
| The whole roll, and the finish | the steps of the manual |

Each pays across shards throughout, runs a backup, merges a migration and writes a tool's history on a branch. It checks every row of production and of the branches against the client's record, and that no node logged an error.
With every gate forced open, the first mix failed at once on an error that its gateway could not read. But a gate is tested only if this work reaches it. The made-up build also showed that this build refuses a later folder, which a unit test now holds.

The sampler of stored types had stopped working with 0.4.0, unnoticed: it counted types that it had already shown towards a sample's size, and so never got as far as a view. It now takes the shortest way to what is unshown.

## Tests that changed

| Test | Change |
| --- | --- |
| `DeclaredTypesTest`, and the halves of `ViewVersionsTest`, `LaterMergesTest`, `UnknownPeersTest` and `StoredBranchesTest` that ran at version 5 | Gone with that behaviour. The views are still bound, in `ViewFormsTest` |
| `statementsThatWaitForATableOutlastACopyThatIsGivenUp` | It ran at version 5, where all tables were given up together, and demanded `40001` and `57P03` of that. Since 6 the manual promises more: the transaction commits, and the statements wait for the next copy. It now demands those, with the same seeds. `LostSeedTest` holds the 20 s of a whole loss |
| Three scripts of a mixed cluster of 0.4.0 | Deleted. Four others now run against the last release, and those of stored data are as they were |
| Three scripts of a downgraded revision | They took a merge or a refusal. Each now demands exit code 3 with its reason, and two controls must merge |
