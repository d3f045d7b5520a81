# Four uses of sequences ended otherwise than in PostgreSQL

**Found by:** Model-run testing against PostgreSQL 15.

| how it showed | cause | fix |
| --- | --- | --- |
| `lastval` gave a dropped sequence's value. | It read only the session's memory. | It looks for its counter in the schema, as `currval` does. |
| `MAXVALUE` could be put below the current value. | DDL knew no counters. | The gateway reads [the highest value taken](dump-after-a-raised-step.md), on a branch also production's. The first try missed a statement that is alone in its transaction, which goes straight to the catalog. A merge does not check again. |
| `DROP SEQUENCE` failed after a serial column's `DROP DEFAULT`, as Prisma sends them. | The counter ends with the default. | A missing sequence that is named after an existing column is skipped with a notice. Leaving a real sequence behind would be exact, but its counter holds values where a column's counts them, so it could give one twice. |
| `nextval` took no OID. | Its parameter was `text`. | It, `currval` and `setval` take either. |

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`, `DefinitionsTest`, and [the script](../../regressions/sql/small-differences-of-sequences.py).
