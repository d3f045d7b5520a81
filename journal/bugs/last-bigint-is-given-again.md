# A new sequence gave the largest `bigint` again and again

**Found by:** Reading the code.

**How it showed.** In the transaction that creates a sequence, `nextval` would repeat 9223372036854775807. Outside it, the last block's worth of values was refused.

**Cause.** The position after the last value saturated, and a lease that did not fit failed whole.

**Fix.** A lease halves until it fits. The one value that no position follows is refused everywhere: giving it would need a wider stored counter.

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`.
