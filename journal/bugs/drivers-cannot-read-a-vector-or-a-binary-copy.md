# asyncpg could not read `pg_index`, nor psycopg 3 a binary COPY

**Found by:** Independent model-run testing of b42ca4f9.

**How it showed.** SQLAlchemy's `get_indexes` on asyncpg could not resolve the result's types. psycopg 3's `Copy.rows()` gave "fields number truncated".

**Cause.** `pg_type` lacked `int2vector` and `oidvector`. A binary file's header went in a message of its own, where PostgreSQL sends it with the first row.

**Fix.** Both are now as in PostgreSQL.

**Not fixed.** Errors still have no fields for their constraint and table. An error crosses nodes as a state and three texts, and the text of a duplicate key has no table to take. No attempt was made.

**Test.** `SqlMatchesPostgresTest.theVectorsOfTheCatalogsAreTypesThatDriversCanLookUp` and `aBinaryCopyComesInPostgresMessages`, and the script.
