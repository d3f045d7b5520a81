# A skipped row shifted a cursor's volatile values

**Found by** independent model-run testing of 95eaa617.

**How it showed.** A transaction deleted a row between two fetches of a cursor with a `FOR UPDATE` subquery. The next row got the skipped one's `current_setting`.
One `UNION ALL` whose second part compares with a new UUID locked 7 rows where PostgreSQL locks 5.

**Cause.** `Rehearsal` makes every call at Bind. `Recording` replays the answers in order, and could pass one over only if its arguments differed. A draw has none, and all draws of one kind shared a record.

**Fix.** Calls that change something are numbered. Each other call is recorded with the latest number, and the second pass leaves out results from before its own latest change.
After a change that the first pass did not make, it calls afresh. Each formula has its own record of draws.

**What failed.** The first attempt recorded each call with the locked row that was read last, and left out those of skipped rows. It passed the script, but a sort between the lock and the call still gave a wrong value.
By reading, it also broke a row that reads the setting of the row before it. A result depends on the changes before it, not on its row.

**Test.** The script, which `./check` runs, and seven conversations in `conversations.txt`, from "A locking cursor passes over what functions gave for a skipped row" on.

**Left.** [The skipped row's own changes are still made.](cursor-takes-a-skipped-rows-advisory-lock.md) Within one formula, the next row still gets the skipped row's draws.

**Since 0.4.0** such a cursor [runs once](../locking-cursors.md), and a fetch after the write is refused. `refused-cursors.txt` took the place of the script.
