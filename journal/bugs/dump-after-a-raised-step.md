# A dump made just after `INCREMENT` was raised went on by the old step

**Found by:** Left open by [the fix of `nextval`](raised-step-lands-too-near.md).

**How it showed.** After `setval(s, 100)` and `ALTER SEQUENCE s INCREMENT 50`, a dump loaded into PostgreSQL gave 101 next, not 150.

**Cause.** The counter holds the next value, 101. The last value was computed by taking the present step off that, which gave 51. A sequence that its own transaction had created had the same fault, in `nextval`.

**Fix.** A sequence has a second counter, under a derived id, which stands one above the highest value taken. A gateway raises it before it gives a value from a block. To shards and backups it is one more counter, so no format changes. It costs a second round of the log for each block of a named sequence, which was not timed. Serial columns pay nothing.

| option | why not |
| --- | --- |
| Dump the counter less one | A sequence of odd numbers would go on with even ones. |
| Keep the earlier step in the schema | Nothing says whether a value has been taken since, and merges and reverts would have to carry it. |

At first, [a rebase lost the second counter](wrong-last-values.md) of a sequence that both sides had created.

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`, and [the script](../../regressions/sql/dump-after-a-raised-step.py).
