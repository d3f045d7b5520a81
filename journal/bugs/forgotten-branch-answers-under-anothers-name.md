# A branch that returns with older shards answers under another's name

**Found by** independent model-run testing of c8bfc312.

**How it showed.** Branch `x` is dropped and made again, and the branch cluster is then put back from before that. `branch list` said that the new `x` is lost, and listed the old one as `forgotten-ID`. But the old one answered as `x`, and not under that name.

**Cause.** Gateways ask the shards for a name, so that they work without the catalog, and only the catalog had renamed it.

**Fix.** A new log entry, `Rename`, changes a branch's name on its shards. `BranchClusterCheck` sends it before it lists the branch. It keeps no note of that: at each look, every five seconds, it compares the shards' names with its own, so a new leader, or a shard that was down, needs nothing more. It acts only where the names differ and one of them is `forgotten-ID`, which takes a restore. So a catalog that gets its later folders back also gives the branch its first name again.

**What is left.** Until the catalog has looked, and so for as long as it is down, the shards cannot know that the name was given away. A connection made in that time stays on the returned branch.

**Weighed.** Dropping the branch unasked would lose own writes where the catalog is the older side. Renaming at any difference would give one branch's rows another's name where two histories have used the same id.

**Test.** The script, and `RestoreTest`'s `theShardsLearnTheNameOfAReturnedBranchWhoseOwnIsTaken` and `aBranchThatTheCatalogKnowsAgainGetsItsNameBack`.
