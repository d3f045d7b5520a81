# A locking cursor runs once

**Problem.** PostgreSQL locks a cursor's rows as they are fetched, and so skips those that the cursor's own transaction has changed meanwhile. Here a statement takes its locks before its first row,
since it may have to start again for any of them. To get both, 0.3.0 ran the plan twice: once to lock, recording what shards and functions answered, and once over the records as the client fetched.
A model-run review counted 13 bugs in that mechanism, 7 of them from fixes, and one was still open. Every expression and shard call had to know of the second run, and so would every operator of a join.

| Option | Verdict |
| --- | --- |
| Keep the second run | It cannot take back a function's effect, so it can never be exact |
| Lock as rows are fetched | A moved row or a swap could no longer start the statement again unseen |
| Spool, and never skip | A job that edits rows ahead of its cursor gets stale rows in silence |
| Spool; skip for the plain form; refuse the rest after a write | Chosen |

In the plain form a result row is one table row, so a last filter (`LockedRows`) is exact. Under a `LIMIT` the page is locked at the start, and the candidates stay open to replace skipped rows.
In any other form a result may depend on many rows, so the fetch is refused once the transaction has run a write on a locked table, even one that matched nothing.

**Cost.** 18 scripted conversations that matched PostgreSQL now end in `0A000`. They stay as tests: each must match PostgreSQL up to the refusal. The 300 random conversations were not affected.
