# A merge of `time` to `text` stopped every branch's feed

Found by independent model-run testing of 70dcf0bd. `branch wait` and `branch create` never ended.

**Cause.** An older branch reads the new rows through a way back with [the same cause](merging-time-to-text-kills-production-for-good.md). It threw in the feeder, which all branches share.

**Fix.** The total translator. Until `upgrade finish` the feeder sheds such a branch, and feeds the others: a reader of the fix saw that a new leader would log the write, and its followers on 0.4.0 would halt.

**Tests.** `ConversionCycleTest` runs each conversion's inverse.
