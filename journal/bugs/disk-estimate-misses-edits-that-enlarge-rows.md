# A merge's estimate of disk misses edits that enlarge rows

**Found by:** The project's own records.

**How it shows.** A conversion gave 20,000 small rows 6.4 MB of hashes. The estimate was 0.4 MB.

**Cause.** It is a multiple of the table's present size.

**Still open, and no fix was tried.** The size of a computed value, and how well it compresses, do not follow from the schema. A fix needs a sample of translated rows from each shard, or the size of the branch's own copy.
