# A gateway's old block outlived its own `setval`

**Found by:** The project's own records.

**How it showed.** By reading: draw, alter the step, `setval`, alter the step back, and the next value was below the one that was set.

**Cause.** Blocks are kept by definition, and `setval` dropped only the present one's.

**Fix.** It drops every block of the counter. [Other gateways keep theirs](setval-and-other-gateways.md).

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`.
