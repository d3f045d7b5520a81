# A branch that stood still reported lag 0 after a clock jump

Found by independent model-run testing of 03e44ccd.

**How it showed.** After one write with production's clock three days ahead, a branch that was paused 6 s behind had `lag_ms` 0.

**Cause.** The change log's times never go back, and the lag was the present minus such a time, cut off at 0.

**Fix.** The feed notes by its own steady clock when it first saw production at a position, in at most 1,024 samples. The lag is never less than the time since
it saw production ahead of the branch. While the log's times are ahead, that can read low: old samples are thinned, and a new leader has none.

**Test.** `FreshnessTest`.
