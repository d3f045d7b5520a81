# A subquery of an untaken `ON CONFLICT` took effect

**Found by:** Independent model-run testing of 2971ff5c.

**How it showed.** `ON CONFLICT DO UPDATE SET v = (SELECT setval(...))` moved the sequence with no conflict. An `INSERT`'s `RETURNING` took a lock with no row.

**Cause.** Only shards compute those clauses, so a subquery in them runs beforehand. [The fix for untaken branches](subquery-in-an-untaken-branch-takes-effect.md) left them out on purpose, to refuse nothing new.

**Fix.** They get `0A000`, as a bare call there always has, and as `sql.md` says.

**Test.** `SqlMatchesPostgresTest.anEffectThatNoConflictMayReachIsRefused`.

**Later.** That refusal broke statements that 0.4.0 had answered, so it is gone. The shard is now sent an error in place of such a subquery. If a row raises it, the gateway runs the subquery and sends the rows again, which costs a round trip. `evaluation.sql` and `RandomCounts` test it.
