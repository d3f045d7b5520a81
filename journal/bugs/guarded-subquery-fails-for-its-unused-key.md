# A guarded subquery failed for its unused key

**Found by** independent model-run testing of [the fix for late reads](late-first-read-of-a-cursor-has-no-instant.md), which caused it.

**How it showed.** `$1 ~ '^[0-9]+$' AND EXISTS (... WHERE id = $1::int)` gave `22P02` for `abc`.

**Cause.** Choosing an instant for the unused read computed its key, to find its shard. A statement with several reads always had.

**Fix.** There, a key that cannot be computed means any shard.

**Test.** "A subquery that is not needed may have a bad key" in `conversations.txt`.
