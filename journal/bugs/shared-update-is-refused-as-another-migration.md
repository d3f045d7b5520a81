# Two branches that share an update, and each have one more migration, are refused

Found by independent model-run testing of b42ca4f9. It was open in 0.5.0. 0.4.0 merged both.

**Cause.** An equal rewrite counts as shared only if one branch has run all of the other's migrations, since nothing says which migration made it.

**Tried.** A build passed any two histories that overlap. Two branches then shared a new column, and each multiplied a value of 10 by 100 in a migration of its own. Both were merged and recorded, and production had 1,000 where 100,000 is right.

**Why it stayed.** That is a wrong answer, where this is a refusal that a new branch gets round. A safe fix must know which migration made a rewrite, and a branch's history is read as a set, with no order.

**In 0.6.0.** Such a branch is told to run the migration on a new one: [the history commits with the swap](../history-with-the-swap.md).
