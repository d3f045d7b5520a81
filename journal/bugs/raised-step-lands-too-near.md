# After `INCREMENT` was raised, the next value was only the old step on

**Found by:** Model-run testing against PostgreSQL 15.

**How it showed.** `setval(s, 100)`, `ALTER SEQUENCE s INCREMENT 50` and `nextval` gave 101, where PostgreSQL gives 150. A client that takes the 50 ids below a value as its own would use old ones again.

**Cause.** The counter holds the next value, with the old step already added.

**Fix.** A gateway leaves out the first value of a block unless it knows that the counter was left under a step as large. Sequences with a step of 1 lose nothing. Others lose one value when a gateway starts or takes over from another, also after another's `setval`. Storing the last step beside the counter would be exact, but changes the log and the disk format. Dumps needed [a fix of their own](dump-after-a-raised-step.md).

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`.
