# A backfill waited for any transaction that had outlived a leader

**Found by** the project's own tests, at b9265b6c.

**How it showed.** `BackfillTest` timed out once, when an election came while it held a row's lock. The gateway logged a slow `anabranch_key_mark` every two seconds.

**Cause.** [A pass waits](backfill-changes-a-rekeyed-row-twice-or-never.md) for open transactions that may have changed keys. A new leader cannot tell which have, and counted every one that it had inherited.

**Fix.** An inherited transaction counts only if it has written that table, or has staged writes.

**Test.** The script of this name.

**What failed, and what is left.** The first guess was that the command had starved. One that updated the table without changing a key is still waited for.
