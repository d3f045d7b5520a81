# A fresh snapshot could get a version that was about to expire

**Found by:** Independent model-run testing of 03e44ccd, by reading the code.

**How it showed.** Only in a unit test. On a cluster it would be `72000` for a young `REPEATABLE READ` transaction, after a change of leader or with unlucky timing.

**Cause.** An idle shard offers its last version again, however old. Short reads keep that alive on the leader only, and its hour counts from when it was taken.

**Fix.** A version is offered for at most two ticks of a second. An idle shard that is read often then logs a few bytes every second or two.

**Test.** `VersionsTest.aVersionThatFollowersAreAboutToDropIsNotOffered`.
