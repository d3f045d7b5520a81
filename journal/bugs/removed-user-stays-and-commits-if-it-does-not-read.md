# A removed user's session lived for as long as its client did not read

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** A user sent `BEGIN; UPDATE ...; SELECT` of 15 MB`; COMMIT`, and did not read. Fifteen seconds after `user remove` the row was still locked, and it committed when the client read on.

**Cause.** There were two ways to end a connection. `dismiss` shut only the socket's input, which wakes no thread that is blocked in a write. Only `terminate` also closed the socket. The commit is that of [a terminated session](terminated-session-still-commits.md).

**Fix.** Every dismissal closes the socket after 5 s, so a gateway's shutdown and a shard's lost writes end such a session too.

**Test.** `regressions/access/removed-user-stays-and-commits-if-it-does-not-read.py`, which `./check` runs.

**What failed, and what is left.** The locks stay for those 5 s. Closing at once would deny every client that does read its `57P01`.
