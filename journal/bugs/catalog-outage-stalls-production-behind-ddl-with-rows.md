# A catalog outage stalled reads behind a transaction with DDL

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** With the catalog stopped while a transaction with DDL and a row was committing, every statement with several reads waited 20 s, and some failed.

**Cause.** Reads wait for prepared transactions, since one may be visible on another shard already. They also waited for those that ride a switch, which only the catalog can bring about.

**Fix.** Such rows show only with their swap, and no shard can have swapped unless this one is armed. So a read waits only while it is, which ends by itself within 2 s. A read as of a stamp never waits for them.
Writes of the very rows that the transaction wrote still wait for its locks, for up to 20 s.

**Test.** `CommitProtocolTest.noReadWaitsForRowsThatRideASwitchWhichNobodyArms`.
