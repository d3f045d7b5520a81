# Two transactions that created one sequence both drew 1

**Found by:** Model-run testing against PostgreSQL 15.

**How it showed.** Each ran `CREATE SEQUENCE IF NOT EXISTS`, `nextval` and one more statement of DDL. Both committed.

**Cause.** Until the commit, a session counts a new sequence's values by itself. The second commit then took the first one's sequence for its own, by name. Only a commit that changed nothing was refused.

**Fix.** The commit fails with `40001` unless its own change creates the sequence, as it does for a table with rows. A first try looked the name up in the gateway's schema, which was too old to have it. Nearby, `lastval` and a new serial column's `currval` now outlive the commit, and a transaction that creates, uses and drops a sequence no longer gets `40001` at every try.

**Test.** `DefinitionsTest`, and `sequences.sql` in `StatementsMatchPostgresTest`.
