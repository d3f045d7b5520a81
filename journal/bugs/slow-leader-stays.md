# A slow leader stayed

From the project's own records, which had reasoned it, and then shown by the script of this name.

**How it showed.** A leader that was stopped for 200 ms in every second went on leading, and so did a throttled one under reads alone.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The next sample is timed only after the last has fired, so a stall is one sample however long it is. Stalls could take almost half the time and stay above the 90th percentile | Four stalls of 100 ms or more within 20 s count as the least of them |
| Nothing was sampled without writes | Twenty reads a second start the sampling too |
| A slow leader waited up to 90 s for a warm successor | From a delay of 400 ms it takes a cold one |

Counting a stall as all the samples that it swallowed was not chosen: one pause would then make a replica look slow for many seconds.

**What is left.** Slow reads of the store, a link that loses a few packets and a long queue of the leader's own work are not measured. A slow leader that alone has a build stays until a peer has it. The manual says so.

**Tests.** `SlowLeaderSimulationTest.aLeaderThatStallsEverySecondIsReplaced` and `aSlowLeaderThatOnlyServesReadsIsReplaced`, and `PlacementPolicyTest.onlyAVerySlowLeaderLeavesForAColdSuccessor`.
