# A dump without a table's rows still failed at its misfits

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `pg_dump --exclude-table-data` of a branch gave 55000 if the table had a serial column.

**Cause.** A branch's sequence reads the column's highest value, and any read of such a table failed a dump.

**Fix.** A read for a sequence only warns.

**Test.** `DumpTest.aTableWithMisfitsIsNotDumpedWithoutThem`, whose table now has a serial column.
