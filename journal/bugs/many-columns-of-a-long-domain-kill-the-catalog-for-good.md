# Many columns of a long domain killed the catalog for good

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A `CREATE TABLE` of 10 KB, with 800 columns of a domain whose check has 450 KB, ended the catalog with `OutOfMemoryError`, and again at each start.

**Cause.** Each column has a copy of its domain and of its checks. The copies share their constants until they are encoded, and the catalog weighed the table by encoding it.

**Fix.** The editor charges each copy to the budget for a transaction's constants before it makes it. Weighing the finished table would be too late for a long `IN` list, whose copies share less. A catalog that 0.4.0 left with such a task runs the editor again, so the same refusal applies to it. One that had died so started on this release, and ran further DDL.

**Test.** `SchemaLimitsTest.aLongDomainCountsForEachColumnBeforeItIsCopied`.
