# A few long defaults ended a branch node

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** Eight tables with a default of 900 KB, within the limit of a schema, ran a branch node of 512MB out of heap. Made on a branch, three did. Six such comments on a branch did too.

**Cause.** The limit counted six times a schema's bytes, which was fitted to ordinary columns. A heap dump had a long default in its table, twice more in the change's lineage, and again in the kept encoding of each table, schema and change, old and new, and in the log entry on its way. ZGC gives each such array a page of 2 MB on a small heap.

**Fix.** What is beyond an ordinary size counts 40 times more. A node of 3GB with four shards still takes 3.7 MB of such texts. Sharing equal constants would have saved only a third, since the encodings were most of it.

**Tests.** `SchemaLimitsTest.longConstantsAndCommentsCountForAllTheirCopies`, and the script, which failed before.
