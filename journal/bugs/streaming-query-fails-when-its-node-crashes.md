# A query that had begun to return rows failed when its node crashed

**Found by:** The project's own records: a lone statement should get no error from a failover.

**How it showed.** A `COPY TO` of 60 MB got `40001` after some of its rows. No row was wrong.

**Cause.** The scan and its snapshot were on one replica.

**Fix.** `ResumingCursor` has every replica keep the instant of a query with several pages, as for `REPEATABLE READ`. When the node is lost it runs the query again at that instant, and passes over as many rows as it has given.
A checksum of those must agree, so a query that is not repeatable fails as before and never mixes two results.

**Cost.** A query of one shard has no instant in the log. If its first page is not its last, that page, at most 25 ms of work, is read again at one, which takes a Raft round. Followers keep overwritten rows for as long as such a query is open.

**Test.** `ReadPointTest.aScanGoesOnAtItsInstantWhenItsNodeIsLost` and `aScanThatGivesOtherRowsOnAnotherNodeFails`.

**Along the way.** Going on from the last key would spare the second pass, but needs a position in each kind of scan, and has none in a sort. Running again on the newest rows would pass the checksum
when only unsent rows have changed, and so show a cursor what was committed after its first row.

**Left.** A transaction's own writes are in no other replica's snapshot, so a query that may meet them still gets `40001`, as such a transaction may.
