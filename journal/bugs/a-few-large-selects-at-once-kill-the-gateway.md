# Thirty streamed reads killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Thirty slow `COPY ... TO STDOUT` of 40 MB on 16 shards ended a gateway of 512MB.

**Cause.** Each cursor held pages of 512 KB that nothing counted: the one being read, the next, and the first, which the future for its stamp kept to the end. Thirty readers of 16 shards make 720 MB.

**Fix.** The first page is let go. A query names its page size, which shrinks from 512 KB to 8 KB as more queries are open, so that together they stay within half of `ResultRoom`.
Pages are counted as they arrive, and one that does not fit fails its query with `53200`. A whole result under 8 KB is not counted.
A query keeps the page size with which it began, so one that began in a crowd takes more round trips.

**Test.** `GatewayLimitsTest.manyOpenQueriesAllGetTheirRows`.

**What failed, and what is left.** Reserving full pages in advance would have refused many small lookups that return almost nothing. A page holds at least one row, so very large rows are still counted only once they have arrived.
