# JDBC wrote the wrong column after a merge dropped an earlier one

**Found by** independent model-run testing of 7986ff5f.

**How it showed.** On a connection from before the merge, `updateInt("paid", 7)` and `updateRow()` overwrote `amount`, with no error.

**Cause.** A column's number was its present place in the table, so a drop renumbered the later ones. PostgreSQL never does that, and its JDBC driver remembers the name behind each table's OID and column's number for the life of a connection.

**Fix.** `ColumnNumbers` keeps, for one session, the numbers of each table that a result has shown. Descriptions and all catalogs ask it. A new column gets the next number, and one that a revert brings back gets its old one.

**Test.** `SessionsAcrossSwapsTest.aColumnKeepsItsNumberForAConnectionThatHasSeenIt`.

**What failed, and what is left.** Storing the numbers in the schema would match PostgreSQL across connections too. But two branches would give one number to two new columns, and `pg_dump` would need a row for every dropped column. A new OID for the table at each drop would change `'t'::regclass`, which applications use as a key for advisory locks. What is left: a pooler that hands one client's transactions to different connections can still show it two numberings.
