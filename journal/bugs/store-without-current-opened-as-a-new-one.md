# A store that had lost its `CURRENT` file opened as a new one

Found by independent model-run testing of 9256e403, by reading.

**How it showed.** RocksDB starts a new database in such a folder, if the empty write-ahead log is missing too, as after a copy that skips `*.log`. With one replica, nothing else
has the rows. Our first test removed only `CURRENT`, and passed without the fix.

**Cause.** The manifest was checked only if `CURRENT` existed, since a new folder has none.

**Fix.** A folder with tables and no `CURRENT` is damaged. It is set aside whole, like any other damaged store.

**Test.** `StoreFoldersTest.aStoreThatHasLostItsCurrentFileIsSetAsideWithItsTables`.
