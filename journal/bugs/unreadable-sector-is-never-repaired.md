# An unreadable sector was never repaired

Found by independent model-run testing of 03e44ccd.

**How it showed.** Under btrfs, which answers a bad checksum with an I/O error, 39 of 39 reads gave `58030` beside two sound replicas. If a compaction met the
sector, the replica went back to its last flush every 3 s for ever.

**Cause.** Only RocksDB's `Corruption` counted as damage. Any other error was taken for a failed write, whose remedy links the same files again.

**Fix.** A failed read is damage. RocksDB gives reads and writes one code, so its words tell them apart. A lender that cannot read a piece inspects its files,
and a rewind that the log cannot follow asks for a snapshot. A read error that would have passed costs a snapshot.

**Test.** `FailuresTest` and `FileTransferTest.aLenderHearsOfAFileThatItCannotRead`. Only the script, which needs root, would notice if RocksDB changed its
words.
