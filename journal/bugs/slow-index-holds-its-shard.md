# A slow index entry held its shard

**Found by:** The project's own records.

**How it showed.** One row of 3.5 KB, under a unique index on a regular expression that is quadratic on it, held all other writes of its shard for 5 s.

**Cause.** The leader's loop computed a row's entries for its unique values, and each replica's again while it applied the commit.

**First try.** New values got a limit of 100 million steps in such an index. That still held a shard for seconds, did nothing for a row that is older than its index, and took back nine tenths of the documented limit. It is gone.

**Fix.** Moving apply to another thread cannot help, since later commits wait for it. So the value is computed before the commit is logged, and kept in `SlowValues`, under a digest of the expression and the fields that it read.
A statement does that beside the loop, also for the row that it replaces or deletes, and the feed does it for the mirror's indexes. The leader sends such values to its followers once version 6 is used, since several of its threads would outrun them.
A value that is found counts its steps again. So a replica that lacks it computes the same entry, or the same error, and no format changes.

**Cost.** Under an index with a function of text, an update or delete computes the old row's entry once more, and the feed each row's. A process keeps up to 4 MB of values.

**What is left.** A replica computes in apply what it does not have: when it replays its log, as a branch's follower, or if 4 MB of newer slow values came before the commit. The leader's loop also computes the entry of another row that has the same unique value, and an entry that fails.
`replica-computes-a-slow-index-entry-as-it-applies.py` shows the first two, with three such rows on an overloaded machine: a branch's failover took 43 s in place of 0.6, and a start 56 s in place of 22.

**Tests.** `TableRulesTest.aSlowEntryIsComputedOnceAndCountsAlikeWhenItIsFound`, and the script, on three replicas with a branch.
