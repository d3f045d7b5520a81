# A locking cursor locked twice for a new UUID

**Found by** independent model-run testing of [the cursors' new mechanism](cursor-over-a-union-with-locks-returns-changed-rows.md), which caused it.

**How it showed.** With `gen_random_uuid()` computed on the gateway, a cursor with `LIMIT 3` locked six rows, and advisory locks were taken twice.

**Cause.** The second pass repeated only `random()`. So it asked other things, or in another order, and the records are replayed only in order.

**Fix.** All volatile functions get their numbers through `Draws`, which the first pass records. A call that has an effect is found by its arguments, in any order.

**Cost.** Such calls count towards the statement's 256 MB.

**Test.** The script, which `./check` runs, and "A locking cursor calls a function once for each row in any order" in `conversations.txt`.

**Left.** After a skipped row, a read that was not recorded still uses up the records of its part of the plan. Later ones are then made again, as of the cursor's instant.
