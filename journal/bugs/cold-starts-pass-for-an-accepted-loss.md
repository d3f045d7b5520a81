# Cold starts passed for an accepted loss, and stopped serial inserts

**Found by** independent model-run testing of [the counters' copies](serial-values-repeat-after-one-shards-loss.md), once, and explained by reading. No release has it.

**How it showed.** With shard 1 down, shard 0 was restarted 32 times. An insert that needed new serial values then got `57P03`, until shard 1 was back.

**Cause.** A leader knows an override by the gap since the term that its log notes. Only an override made such a note, and the smaller jumps of cold starts added up to that gap.

**Fix.** Every term is noted, also when its wait for the other shards ran out. A second reader saw that seventeen ordinary elections would have passed for a cold start in the same way.

**Test.** `CountersTest.aShardThatStaysDownIsWaitedForOnlyOnce`, which holds the note. The 32 restarts were not run again.
