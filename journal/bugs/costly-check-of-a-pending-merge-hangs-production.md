# A pending merge's check ran in production's commits with no bound

Found in the project's own records. From a build to its swap, every replica computes a merge's checks, indexes and conversions inside each logged commit. Only a row had a bound, of a billion steps, and only a list of cheap operations guarded an unapproved head start.

**Fix.** Before a commit is logged, the leader counts that work for the tables whose shadows compute on long values: up to 1 ms on its loop, and beyond that off it. A switch has 2 s to spend, and earns half of the time that passes. One that cannot pay is cancelled on that shard before the commit, and the merge is refused with the reason. A revert with a costly `--fill` is bounded in the same way. The command is an old one, so no gate is needed.

**What was weighed.** Refusing the write would enforce a rule that production does not have yet. A tighter bound in the expression would make misfits of rows that fit.

**Cost.** While such a switch is pending, the leader computes cheap ones of those expressions twice.

**What stayed.** A commit could still [hold its shard for 2 s](pending-merge-holds-a-commit-within-its-bound.md).

**Tests.** `CostlyShadowsTest`, and the script.
