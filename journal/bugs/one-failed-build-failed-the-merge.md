# A disk error on one replica failed a DDL or a merge

Found in the project's own records, and again by independent model-run testing of 9256e403, whose script is `read-error-on-one-leader-refuses-an-approved-merge`.

**How it showed.** If a build failed on a shard's leader, the switch failed with `53000`, although both followers had built the tables. The same error on a follower cost nothing.

**Cause.** The leader reported its own failure as the shard's.

**Fix.** Replicas say in their progress whether a build has failed. A leader whose build failed reports that only once its peers cannot make the quorum without it, because they have
failed too or do not answer. Until then it is just a leader with unfinished work, so the lead goes to a replica that has finished, and its own build starts again after 30 s.

That testing once saw a second way: the error came while the leader measured the tables, and the catalog took it for a bug in planning. A leader that has peers now answers that it is
unavailable, so the catalog asks again. No test makes that moment.

**Test.** `LateReplicaTest.aBuildThatFailsOnTheLeaderAloneFailsNoSwitch`, and `aBuildThatFailsOnAMajorityFailsTheSwitch` for the other side.
