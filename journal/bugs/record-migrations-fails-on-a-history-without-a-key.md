# A history without a key could not be recorded

Found by independent model-run testing of 70dcf0bd. With the `schema_migrations` of Rails before 5, `record-migrations` failed with a syntax error after the merge.

**Cause.** Rows were ordered and matched by the primary key, which was empty.

**Fix.** Such a table is keyed by its serial columns, or else by those that name a migration, or else by all. A NULL among them is matched with `IS`.

**Tests.** `DataMigrationTest.aHistoryWithoutAKeyIsRecordedOnce`, and the script of this name.
