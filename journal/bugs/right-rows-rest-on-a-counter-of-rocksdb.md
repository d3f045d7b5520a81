# Right rows rested on a diagnostic of RocksDB, and on one of its defaults

Found by a model-run review of what the code assumes of others. No wrong row was seen.

**The risk.** A [long scan](../scans-from-files.md) learns which of a file's rows are deleted from RocksDB's count of the deletions that a step through the memtables passed. That count is a diagnostic, which a later RocksDB may change.
Its option `min_tombstones_for_range_conversion` does change it: a scan then writes a range deletion over a run of deleted keys. A scan of the memtables alone does not see the files' rows in that range. The option is off by default, and nothing here said that it must be.

**Fix.** `Tuning` sets the option to 0 for every family. `MemtableScanTest` compares the count of every step and jump with a model: over keys of 20 versions, long runs of deletions, writes after the view, a second pass, and a new thread for each step. It also reads the option back from RocksDB's own file.

**The reliance stays.** RocksDB's Java interface shows deletions in no other way, and a list of our own would cost every delete memory and time. The build fixes RocksDB's version, so a test is run before any change can reach a user.

**Seen to fail.** With the option at 4 a step counted 2 deletions of 7, and with the counters off 0 of 1.
