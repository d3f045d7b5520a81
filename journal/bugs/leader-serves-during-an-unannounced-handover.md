# A leader that handed over as it was elected lost open transactions

**Found by:** The cluster simulation, at seed 34 of 282ad89a, and reading its trace. It has not been seen on real processes.

**How it showed.** A group's lead moved three times in 26 ms, each time on request. An open transaction then got `40001`, though a handover must lose none.

**Cause.** A leader that does not serve yet has no transactions, so Raft began its handover without warning the shard. The shard then began to serve, for the moment that the handover takes. It answered a step and did not save it, since it did not know that it was leaving.

**Fix.** A leader does not begin to serve while a handover is under way. If that fails, it begins then.

**Test.** `PlacementSimulationTest.aLeaderThatHandsOverAsItIsElectedServesNobodyUnwarned`, which failed before. The seed passes with this change alone.
