# A branch of the past missed rows in an index

Found by model-run testing, which compared [such branches](../branches-of-the-past.md) with dumps of production taken at the time.

**How it showed.** A table had lost a column that stood before an indexed one. A branch from before a `DELETE` had the rows in a scan, but not through the index. `branch verify` named them.

**Cause.** A column that is dropped in place keeps its slot in the stored rows. The live trees' followers are given rows without it. A freeze's followers were put together apart from those, and read the stored row as if it had no such slot.

**Fix.** They get the same conversion.

**Tests.** `AmendTest` with a lost column. `PastBranchTest` had such a table, but no index on it.
