# A restart forgot that a replica's tables differ from the majority's

Reasoned from the code in independent model-run testing of 03e44ccd.

**How it showed.** It was not seen on a cluster. A replica that was told to give up its tables, and restarted before the snapshot came, would have used them
again.

**Cause.** The decision was kept only in memory.

**Fix.** It is written into the store's folder first. A start that finds it sets the store aside.

**Test.** `StoreFoldersTest.aStoreThatWasGivenUpIsNotUsedAfterARestart`.
