# The console hid a refusal while production took writes

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** The reason for a blocked revert was gone within seconds.

**Cause.** An error goes when the page's badges change, and the latency panel's figures are badges too.

**Fix.** That panel no longer counts.

**Test.** `ConsoleTest.aRefusalStaysWhileTheLatencyOfWritesChanges`.
