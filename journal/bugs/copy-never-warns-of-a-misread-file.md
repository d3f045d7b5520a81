# COPY never warned of a misread file

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A byte order mark became part of the first key, a header was stored as a row, and a file with semicolons gave a bare error. The changelog of 0.2.0 had announced a hint for each.

**Cause.** The code that finds the hints was written and had a unit test, but `CopyIn` never called it.

**Fix.** `CopyIn` explains each error in a line, and sends the warnings after the load.

**Test.** `CopyInputTest` shows each hint through psql. A unit test of the hints could not have seen that nobody asked for them.

**What failed.** The first script still saw no warning after the fix. psycopg2 hands over the notices of a `COPY` only with the next statement, which a trigger on PostgreSQL confirmed. The script runs one before it looks, and still fails on 0.2.0 for all eight files.
