# A slow index counted twice on a branch

Found by independent model-run testing of 768ecd60. A branch's delete of 200 documents of 200 KB under an index on one of their keys had not ended after 30 s. 0.4.0 took 3 s.

**Cause.** A fix of the same day finds a stored row's slow entries before the write, so that they can be computed beside the loop. Those steps were charged, and so was the write's own count. That took a row from 4 ms to 8, past the 5 after which a branch rests.

**Fix.** `TableRules` leaves the finding out of its count. The delete took 2.8 s.

**Tests.** `TableRulesTest.aSlowEntryIsComputedOnceAndCountsAlikeWhenItIsFound`, and the script of this name.
