# After `DROP EXPRESSION`, a column lacked its domain's default

**Found by:** Model-run testing against PostgreSQL 15.

**How it showed.** An `INSERT` that left the column out stored NULL.

**Cause.** A column holds a copy of its domain's default, and a generated one gets none.

**Fix.** `DROP EXPRESSION` makes the copy.

**Test.** `domains.sql` in `StatementsMatchPostgresTest`.
