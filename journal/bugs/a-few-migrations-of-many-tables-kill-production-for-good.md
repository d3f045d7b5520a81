# A few migrations of many tables killed production, at every start

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** With 500 tables, a quarter of the limit, about ten migrations of 200 tables each filled a node's heap. One of our own fixes had brought it in.

**Cause.** `PastSwaps` kept each database's last 16 changes on the heap of every shard, with each table before and after. And every shard, command and record had its own copy of each table.

**Fix.** Those changes stay on the disk, and are read only for a `COPY` that has crossed a swap. Equal bytes of a table, layout or mapping decode to one object for the whole process (`Shared`).

**Test.** `ApplierTest.pastSwapsAreReadFromTheDisk`, `WireTest`, and the script.
