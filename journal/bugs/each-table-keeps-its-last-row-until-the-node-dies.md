# Cached rules kept the last row of every table

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** One row of 2 MB in each of about 140 tables ran a node of 768MB out of heap.

**Cause.** A shard caches the rules of 2,048 tables and schema versions. Each kept views of its last row, and buffers of that size.

**Fix.** The rules and their index encoders let go of the row after each call, and keep at most 512 bytes of buffer. It costs a write two more small allocations for its key.

**Test.** `TableRulesTest`, and the script.
