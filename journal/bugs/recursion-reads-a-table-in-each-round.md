# A recursion read a whole table in each round

**Found by:** A lead from independent model-run testing of 70dcf0bd.

**How it showed.** 100 rounds over 120,000 rows, joined by a column with no index, gave no answer in 40 s.

**Cause.** A join kept its second side for one run, and each round is a run.

**Fix.** In a recursive step, a side that reads nothing from outside is kept until the statement ends. The query took 0.6 s.

**Test.** `RowLocksTest.aRecursionReadsTheSecondSideOfItsJoinOnce`, and `evaluation.sql` for sides that must be read again.
