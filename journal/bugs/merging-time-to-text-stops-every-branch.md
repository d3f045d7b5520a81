# A merge of `time` to `text` stopped every branch's feed

Found by independent model-run testing of 70dcf0bd. `branch wait` and `branch create` never ended.

**Cause.** An older branch reads the new rows through a way back with [the same cause](merging-time-to-text-kills-production-for-good.md). It threw in the feeder, which all branches share.

**Fix.** The total translator. Nothing in the feed changed.

**Tests.** `ConversionCycleTest` runs each conversion's inverse.
