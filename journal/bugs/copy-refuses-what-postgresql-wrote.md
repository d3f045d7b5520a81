# COPY refused what PostgreSQL wrote

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** It refused binary arrays of an enum, and the empty lines of a table with no column to copy.

**Cause.** An array names its element's number, which differs between databases. An empty line counted as one field.

**Fix.** Any user type's number does for an enum, and an empty line is no extra data.

**Test.** The script `copy-refuses-what-postgresql-wrote.py` in `regressions/`.
