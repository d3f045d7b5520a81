# Replies kept for retries filled the heap, at every start

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Lone statements returned rows of 900 KB while about 33 transactions were open on 8 shards. Every replica ran out of heap, and again at each start.

**Cause.** A receipt held its statement's reply, one for each slot of each gateway on each shard. `MetaTable` mirrors all receipts in memory, and loads them at a start.

**Fix.** The mirror drops the reply, when it is put and when it is loaded. A repeated statement reads its reply from the store. The stored form is the same, so a start now holds one reply at a time whatever the folder has.

**Test.** `ApplierTest.aLoggedReplyIsKeptInTheStoreAlone`, and the script.

**Along the way.** No folder that the old code had left dying was opened by the new. That it opens follows from the test, which loads the state again.
