# A jsonb path was typed as text

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Drivers could not pass a list to `#>` or `?|`, and a dump of `CHECK (body ?& required)` did not load into PostgreSQL.

**Cause.** These functions take an array's text, as stored expressions hold it. The cast to that was inferred for parameters, and printed.

**Fix.** A parameter there is `text[]`, and the printer leaves the cast out.

**Test.** `PreparedAcrossMergesTest.aPathAndALetterOfTheCatalogsHavePostgresTypes`; the script for the dump.
