# Two branches that share an update, and each have one more migration, are refused

Found by independent model-run testing of b42ca4f9. It is open. 0.4.0 merged both.

**Cause.** An equal rewrite counts as shared only if one branch has run all of the other's migrations, since nothing says which migration made it.

**Why it stays.** Passing any two histories that overlap would run an update once that two different migrations each have. That is a wrong answer, where this is a refusal that a new branch gets round. No fix was built.
