# Dropping a table on a full disk left a stale handle

Found in the project's own records.

**How it showed.** After a drop on a full disk, the store kept the handle of a column family that RocksDB no longer had.

**Cause.** RocksDB records the drop in its manifest, which has room allocated ahead, and then writes a new file of options. It reports a failure of that second step as a failure of the drop.

**Fix.** After an error the manifest is asked. If the family is gone, so is the handle. Nothing reads the file of options.

**Test.** `FamiliesTest`, which makes only that file fail.
