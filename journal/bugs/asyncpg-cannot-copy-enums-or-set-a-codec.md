# asyncpg could not copy enums or set a codec

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** asyncpg 0.27 failed at both, so SQLAlchemy's asyncpg dialect could not connect.

**Cause.** It compares `pg_type.typtype` with bytes, and the catalogs' letters were `text`.

**Fix.** From version 6 they have PostgreSQL's one-byte `"char"`. Trying SQLAlchemy 1.4 then showed that it sorts an enum's labels by their OIDs, which were hashes. They now rise in the labels' order.

**Test.** `PreparedAcrossMergesTest.aPathAndALetterOfTheCatalogsHavePostgresTypes`. The script also runs SQLAlchemy.
