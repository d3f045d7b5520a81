# The Bloom filters of built files are not read back

**Found by:** The project's own records, as a risk. No fault was ever seen.

**Tried.** A merge copied 389,854 rows with random binary keys of 1 to 41 bytes, and every key was then looked up in the new files. All were found.

**No change.** A filter has a checksum like any block, so what is left is a fault in memory while it is made. Asking RocksDB for every key would find that, at about the cost of the build again. A sample would find only what the tests of the writer find.
