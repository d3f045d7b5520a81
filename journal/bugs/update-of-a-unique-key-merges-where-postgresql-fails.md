# An update of a unique key merges where PostgreSQL fails

**What happened.** `UPDATE t SET u = u + 1` on the unique values 1, 2 and 3 merged. PostgreSQL fails on the first row. No release had it.

**Cause.** A merge checks uniqueness on the finished table. PostgreSQL checks after each row, in the order of its heap, which cannot be imitated.

**Fix.** A migration session refuses an update of a unique key unless the order cannot matter: it only fills NULLs, or a row that already has the new key would keep it, so that the clash lasts to the end. The hint gives the form that is safe in PostgreSQL too: drop, update, add.

**Test.** `MigrationSessionsTest.anUpdateThatCouldClashWithARowItHasYetToReachIsRefused`.
