# A merge's estimate of disk missed edits that enlarge rows

**Found by:** The project's own records.

**How it showed.** A conversion gave 20,000 small rows 6.4 MB of hashes. The estimate was 0.4 MB.

**Cause.** It was a multiple of the table's present size.

**Fix.** Each shard converts some rows at both ends of each copied table, off its loop. `RowGrowth` compresses them before and after as the store would, and the estimate adds the difference for every row.

**Test.** `MergeRequestTest.theEstimateOfDiskCountsValuesThatGrowAsTheyCompress`.

**Along the way.** The size of the branch's own copy would be exact, but a merge can be requested before that is built. Sizes without compression would refuse a merge that pads every row with blanks.

**Left.** It is a sample, and misses growth that only the middle of a table has. A new index is still taken for a share of its table.
A table of 238 short rows was estimated at 557 bytes, and once at 50. RocksDB counts whole blocks of 16 KB and samples its memtables, which is the likely cause. Five freshly written tables of 50 to 5,000 rows gave 78 to 112 bytes a row.
