# Data migrations merged without their data

Found by independent model-run testing of a7eaf504. Three ordinary migrations were right on the branch, and merged with no override:

| migration | production afterwards |
| --- | --- |
| fills a column that exists, and drops its source | NULL, and the source gone |
| copies values to a new table with `INSERT ... VALUES`, and drops their source | no rows, and the source gone |
| adds a column with a default, and sets it for some keys | the default everywhere |

`record-migrations` then listed them as run, as it did migrations of rows alone.

**Cause.** The guard knew three shapes of statement, and these are others. It also lost the notes of any transaction that held DDL.

**Fix.** Shards record [what was written and when](../rows-that-stay-behind.md), and both the request and the recording go by that.

**Tests.** `DataMigrationTest`; `MigrationToolsTest.aToolsDataMigrationIsNeitherMergedNorRecordedUnasked`, with Django and Alembic; `AccessControlTest`, with `examples/pull-request.sh`.

**A second form.** `UPDATE t SET id = 50, currency = 'EUR' WHERE id = 1` still passed. A shard sees a delete, and perhaps another shard an insert, so neither finds a
changed row of production's. The gateway now notes such a statement, as it does one that fixes no key.

**A table without a key.** A row that was deleted and inserted again with its new column filled passed, since it gets a new hidden id and so meets no row of production's. There the delete alone now counts as the fill.
That also refuses a test's delete before the request, which is the safer mistake.

**Through a tool's own table.** `DELETE FROM auth_permission` cascaded into an application's table, in the transaction that wrote the history, and the request passed. The gateway named only each
statement's own table in its note, and that one is exempt. It now adds the tables that the shard's actions wrote. A migration session let the same statement through, and now refuses it.
These were 6 of 184 model-written forms, each of which joined a kind of write to an order of DDL and history.
