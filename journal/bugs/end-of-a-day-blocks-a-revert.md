# A time of 24:00 blocked the revert of its conversion

**Found by:** Independent model-run testing of 70dcf0bd, as a lead with no script.

**How it showed.** After a merge of `time` to `interval`, an untouched row with `24:00` blocked the revert.

**Cause.** The conversion counts as exact, so no old value is kept. But the cast back takes whole days off an interval.

**Fix.** The revert's way back, in `KeptTable`, knows the end of a day.

**Test.** `ConversionCycleTest`.

**Later.** That case knew only single values, so a `time[]` that was written after the merge still blocked the revert. From version 7 it gets [the revised cast](end-of-day-is-hidden-after-time-becomes-interval.md). `TypesOnTheWayTest.theEndOfADayInAnArrayComesBackFromAnInterval` tests it.
