# A backfill misses a cast of its key

**What happened.** While `backfill "UPDATE t SET n = n + 1"` stood at the key 148.75, a merge rounded the keys with `USING id::int`. That row became 149 and was changed again, and the command reported success. No release had it.

**Cause.** The backfill asked the list that finds a migration which runs twice. That list leaves out casts on purpose, since they differ on a second run.

**Fix.** The catalog keeps, for each table, the last version of the schema that may have changed its keys, and a place holds the version under which it was reached. A list in each merge was tried first, but old merges are forgotten.
Every change counts but those known to keep each value: a widening, and a cast between integers.

**A client that changes a key** has the same effect on one row, and that stays, as a stated rule: a row is its key. Refusing such writes would break the application for a chore's sake, and for good if the backfill is abandoned.
Detecting them needs a replicated count in every commit that changes a key, and would still miss the same change made by a `DELETE` and an `INSERT`, which is all that the shards see when a row changes its shard.

**Tests.** `BackfillTest.itOutlivesAMergeUnlessThatMovesItsRows` (`rounded`), and `aRowWithANewKeyCountsAsInsertedThere` for the rule.
