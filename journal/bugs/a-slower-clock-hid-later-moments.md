# A slower clock hid later moments

**Symptom.** After the catalog changed its leader, `branch create --at` was refused for a quiet time. By reading, a time in the first 10 s could instead lack commits that came before it.

**Cause.** Moments are kept by their time. The new leader's clock was two seconds behind, so its moments sorted before the old leader's last, and none followed once production was idle.

**Fix.** Of the moments within 10 s of the last one before the time, the one with the highest stamp counts. Our first guess, that a cut leaves the log's checksum as it was, was wrong.
The shrinker misled too: it ended at another refusal, of a time before the first table.

**Test.** Seed 18 of `StorySimulationTest.aBranchOfThePastShowsProductionAsItWas` found it.
