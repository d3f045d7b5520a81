# A skipped row shifts a cursor's volatile values

**Found by** independent model-run testing of 95eaa617.

**Open.** [The script](../../regressions/sql/skipped-row-shifts-a-cursors-volatile-values.py) shows it.

**How it shows.** A transaction deletes a row between two fetches of a cursor with a `FOR UPDATE` subquery. The next row gets the skipped one's `current_setting`, and the skipped row's
advisory lock is held. One `UNION ALL` whose second part compares with a new UUID locks 7 rows where PostgreSQL locks 5.

**Cause.** `Rehearsal` makes every call at Bind. `Recording` replays the answers in order, and can pass one over only if its arguments differ. A draw has none, and all draws of one kind share a record.

**Why it is open.** No fix was tried in code: by reading, none is small. Each record would have to name the row that it was made for, through sorts, joins and aggregates.
Drawing afresh in the second pass brings back [an earlier bug](locking-cursor-locks-twice-for-a-new-uuid.md). And an advisory lock cannot wait for the second pass, because its result may decide which rows the first must lock.
