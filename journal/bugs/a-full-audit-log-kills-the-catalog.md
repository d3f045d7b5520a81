# Reading a full audit log killed the catalog

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** After 10,000 DDL statements of 2,000 characters, four `anabranch audit` at once ran a catalog of 384MB out of heap.

**Cause.** Each answer of over 20 MB was held as a string and as bytes, and handed to the HTTP server in one write. Only the number of requests was limited.

**Fix.** A node makes and sends one such answer at a time, in writes of 16 KB. Another reader waits up to 5 s and then gets 503. Every entry's detail is cut to 2,000 characters, as DDL was,
so a revert's fills cannot grow the log further.

**Test.** `HttpApiTest.theAuditLogGoesToOneReaderAtATime`.

**Along the way.** Paging would be better, but it changes the API. Readers at three nodes can still reach the leader together.
