# One leader's slow disk held writes for seconds

**Found by:** A fault at full size: one leader's disk was slowed to 60 operations a second.

**How it showed.** Writes waited up to 5.5 s, on all shards, and the lead moved after 4.7 s.

**Cause.** The shard's loop read rows itself, one after another. No single read was long enough to count as a blocked loop, and reads were no part of a leader's delay.

**Fix.** [The loop leaves misses to other threads](../no-disk-on-the-loop.md), and very slow lookups move the lead. On one machine it moved within 0.7 s. Writes that needed the slow disk until then still waited up to 729 ms.

**Test.** `ColdSimulationTest`, and `SlowLeaderSimulationTest.aLeaderIsReplacedForVerySlowReadsButNotForThoseOfASoundDisk`.
