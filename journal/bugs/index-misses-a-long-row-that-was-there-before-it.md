# An index missed a long row that was there before it

Found by independent model-run testing of 70dcf0bd. On a branch, `CREATE INDEX` succeeded over a value of 200 KB, and queries by the index's first column missed that row.

**Cause.** A new index returns before its build, guarded only against expressions that fail. The build then made the row a misfit.

**Fix.** [The reader gives an index's misfits too](index-hides-a-visible-misfit-from-queries.md). The DDL still succeeds and lists the misfit: refusing it would make every index on text wait for a scan.

**Tests.** `UnfitRowsTest.anIndexGivesARowWhoseEntryIsTooLong`, and the script of this name.
