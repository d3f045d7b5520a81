# A cursor takes a skipped row's advisory lock

**Found by** independent model-run testing of 95eaa617.

**How it shows.** A transaction deletes a row between two fetches of a cursor with a `FOR UPDATE` subquery. The advisory lock that the query takes for that row is held all the same.
By reading, the row's `set_config` counts too, and a random value drawn for each row moves to the next row, where a locking subquery that depends on it can lock further rows.

**Cause.** `Rehearsal` makes every call at Bind, before it is known which rows will be skipped.

**Why it stayed open in 0.3.0.** [Two attempts](skipped-row-shifts-a-cursors-volatile-values.md) changed what the second pass replays, and the second put the rows' settings right. Neither takes a call back, and that was not tried in code.
The call cannot wait for the second pass, because its result may decide which rows the first must lock. Failing with `40001` would leave a session's advisory lock held.

**Since 0.4.0** such a cursor [runs once](../locking-cursors.md), and a fetch after the write is refused. `refused-cursors.txt` took the place of the script.
