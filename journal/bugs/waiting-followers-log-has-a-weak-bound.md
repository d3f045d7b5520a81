# A follower that waited for a build trimmed nothing of its log

From the project's own records, and then shown by the script of this name.

**How it showed.** One replica of three was held in a merge's build. Writes that replaced the same 1 MB of rows then grew its log to 776 MB, and it would have grown for as long as the build took.

**Cause.** The [bound on a follower's lag](../bounded-lag.md) counted bytes of builds, and not of log. Behind one build, a follower stayed at low priority whatever piled up.

**Fix.** With over 256 MB of log to apply, the follower builds as awaited work. Once that log is also larger than the leader's files, it takes a snapshot, if there is room beside its state. A leader that has applied no more than
the follower offers none, since it would spare no build and start the present one over.

On a disk without that room, the log still grows for as long as a build at full priority takes. Deleting the state first would make room, but on a branch both followers can wait at once, and own writes would then be on one disk.

**Test.** `CatchUpTest.aLongLogHurriesTheBuildAndThenGivesWayToASmallerSnapshot`, and the script, which holds the build with a failpoint.
