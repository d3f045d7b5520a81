# A catalog outage held the rows that a transaction with DDL had written

**Found by:** The project's own records.

**How it showed.** A write of such a row waited 20 s if the transaction was prepared, and up to 30 s if its `COMMIT` had not reached the catalog yet.

**Cause.** The transaction kept its locks for as long as its gateway or its shard had patience with the catalog.

**Fix.** Once the catalog has been silent for 2 s, the gateway tells the transaction's shards to give way. One on which another transaction waits for it rolls it back, or cancels its switch if it is prepared. With no waiter it goes on waiting, so an election in the catalog fails nothing by itself.

**Test.** `DdlAndRowsTest.rowsThatWaitForASilentCatalogGiveWayToAnotherWriter`, before and after the rows are prepared.

**Along the way.** A shorter patience on the shard was rejected: a shard cannot tell a silent catalog from one whose switch waits for its turn. If the gateway dies as well, prepared rows still wait the shard's 20 s.
