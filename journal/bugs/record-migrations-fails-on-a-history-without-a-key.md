# A history without a key could not be recorded

Found by independent model-run testing of 70dcf0bd. With the `schema_migrations` of Rails before 5, `record-migrations` failed with a syntax error after the merge.

**Cause.** Rows were ordered and matched by the primary key, which was empty.

**Fix.** Such a table is keyed by its serial columns, or else by those that name a migration, or else by all. A NULL among them is matched with `IS`.

**A first try only passed the script.** It recorded the row and then exited 3: the branch showed its own row beside production's copy, which is a misfit under a unique index. Misfits now refuse a recording only if one of production's rows is missing. The branch goes on showing such a row twice.

**Tests.** `DataMigrationTest.aHistoryWithoutAKeyIsRecordedOnce`, and the script of this name.
