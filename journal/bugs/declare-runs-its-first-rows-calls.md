# DECLARE ran its first row's calls

**Found by:** The project's own records.

**How it showed.** `DECLARE c CURSOR FOR SELECT nextval('s')` drew a value with no `FETCH`.

**Cause.** A query runs up to its first row, so that it can still start again. That row was thought to fix a cursor's instant, which [has had its own step](late-first-read-of-a-cursor-has-no-instant.md) for some time.

**Fix.** A cursor or a named portal that calls a function with an effect, and locks no rows, only fixes its instant and schema. It opens at its first fetch.

**Cost.** A round trip for that instant. If its snapshot is lost before the first row, it fails as at any later row. A write of its transaction can still make it compute all remaining rows.

**Test.** `evaluation.sql`, `OneInstantTest.aCursorWhoseCallsWaitForAFetchHasItsInstantAtOnce`, and the script.
