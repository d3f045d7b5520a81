# A stacked Django branch shows a content type twice

Found by independent model-run testing of b42ca4f9. It was open in 0.5.0. Both branches insert a new model's content type. Once the lower is recorded, the upper shows production's row beside its own, and Django's next lookup fails.

**Cause.** `record-migrations` removes doubles only on the branch that it records.

**Why it stayed.** It would have to write to other people's branches, which may be locked or under review.

**What failed.** For a while the command `branch rebase` deleted the doubles. Independent model-run testing of f45e0d7d found that it had to log in to production for that. So it never worked for a user with only the role `developer`, warned at each such rebase, and waited for a silent gateway of production's. That was worse than the bug, and was undone.

**In 0.6.0.** Such a branch is told to run the migration on a new one: [the history commits with the swap](../history-with-the-swap.md).
