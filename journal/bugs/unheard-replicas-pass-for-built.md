# A merge showed `verifying` before any follower had begun to build

**Found by:** The project's own records: `LateReplicaTest` once saw `VERIFYING` for `BUILDING`, and failed CI.

**Cause.** Until it had heard from a quorum, a leader reported its own progress as the shard's. That is so for a moment in each new term, and whenever its calls to both followers take over 500 ms.
Which of the two the test met is not known. Only the report was wrong: readiness is counted elsewhere.

**Fix.** A shard says `BUILDING` until it has heard that its quorum has copied.

**Test.** `LateReplicaTest.aLeaderThatHasNotHeardFromItsFollowersDoesNotTakeThemForBuilt`. The test that had failed is unchanged.
