# A store that had lost its `CURRENT` file opened as a new one

Found by independent model-run testing of 9256e403, by reading.

**How it showed.** RocksDB starts a new database in such a folder, and deletes the tables as unused. With one replica, the loss of a 16-byte file so cost all the rows.

**Cause.** The manifest was checked only if `CURRENT` existed, since a new folder has none.

**Fix.** A folder with tables and no `CURRENT` is damaged. It is set aside whole, like any other damaged store.

**Test.** `StoreFoldersTest.aStoreThatHasLostItsCurrentFileIsSetAsideWithItsTables`.
