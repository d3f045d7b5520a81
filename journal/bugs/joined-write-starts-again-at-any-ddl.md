# A new enum failed open writes at REPEATABLE READ

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After `CREATE TYPE`, an update of an untouched table got 40001. The same script showed a joined write starting again at any DDL, which had been fixed by writing its batches shard by shard.

**Cause.** A swap with any enum marked every table as changed.

**Fix.** An enum that is only created marks none. Replicas store the marks, so the leader says so in the swap's entry, from version 6. Altering or dropping an enum still marks all.

**Test.** `RowLocksTest.aNewEnumFailsNoWriteOfASnapshot`.
