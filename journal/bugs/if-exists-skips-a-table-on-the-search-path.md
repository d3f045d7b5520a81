# IF EXISTS skipped a table on the search path

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Under `search_path = acme, public`, `ALTER TABLE IF EXISTS invoices` succeeded and left `acme.invoices` alone.

**Cause.** The path is not followed, and only `CREATE` was refused for that.

**Fix.** DDL with `IF EXISTS` gives 0A000 if a schema on the path has the relation. Refusing all DDL under such a path would have broken programs that alter public's tables.

**Test.** The script `if-exists-skips-a-table-on-the-search-path.py` in `regressions/`.
