# A write during the first copy ended both followers

Found by independent model-run testing of 70dcf0bd. `ADD COLUMN` and one `UPDATE` on a first branch were acknowledged. Both followers then stopped with "a table is still being copied from production", again at each start.

**Cause.** Applying a branch's commit read production's row, to guess whether the write filled a new column. A follower applies its log as soon as it has the seed's head, while large tables are still absent.

**Fix.** The read went with [the guess](script-merges-its-rename-without-its-update.md). Applying a commit touches only the branch's own trees, so the entry that used to throw now applies, and needs no gate.

A folder that 0.4.0 had left so was started on this release by hand, and came back with its rows.

**Not chosen.** Making the commit wait for its table could deadlock: a table from a later checkpoint arrives only once the log has passed that checkpoint.

**Tests.** The script of this name, on three replicas.
