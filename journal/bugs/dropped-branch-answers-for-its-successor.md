# A dropped branch went on answering under its successor's name

Found by independent model-run testing of 70dcf0bd. The branch cluster was put back while the catalog was down. A connection to `x` reached the dropped branch of that name, and kept reading and writing it after the catalog had renamed it.

**Cause.** A name is looked up only at login.

**Fix.** Every two seconds, a gateway with connections to branches asks a shard for the names. It ends those that reached a branch now called `forgotten-ID` by another name.

**What stays.** Until the catalog is back, nothing knows that the branch was dropped.

**Cost.** One small request every two seconds from each such gateway.

**Tests.** `LoginTest.aConnectionEndsWhenItsBranchHasToGiveItsNameUp`, and the script of this name.
