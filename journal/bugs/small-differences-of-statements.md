# Four small differences from PostgreSQL

**Found by:** Independent model-run testing of 03e44ccd, as leads.

| how it showed | cause | fix |
| --- | --- | --- |
| `statement_timestamp() = now()` was sometimes false in a first statement | Each read the clock for itself | One reading for each query string or Execute, which also starts the transaction |
| `ON CONFLICT ... RETURNING` gave its rows shard by shard once one was skipped | The gateway could not tell which | A shard marks the place of each row that it skips |
| `statement_timeout = '1.5s'` was refused | Only whole numbers were read | Fractions and `us`, rounded as in PostgreSQL |
| `= ANY('[0:1]={3,6}')` was refused, as a literal or a parameter | The bounds were not parsed | They are checked and dropped |

**Test.** `transactions.sql` and `writes.sql` in `StatementsMatchPostgresTest`.
