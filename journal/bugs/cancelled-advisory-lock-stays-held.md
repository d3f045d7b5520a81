# A cancelled `pg_advisory_lock` left the lock held

**Found by** independent model-run testing of b66318f8, in 16 of about 800 tries. It is how PostgreSQL behaves, and nothing was changed but the manual.

**What was tried.** For 12 s against each server, one connection asked for a new lock while a cancel request or a timeout of 1 to 8 ms raced with it. In a third of the tries another connection held the lock, and let go at about that moment. After each `57014`, the other tried the lock, and the first unlocked it.

| | `57014` | of which the lock was held |
| --- | --- | --- |
| Anabranch | 214 | 5 |
| PostgreSQL | 119 | 2 |

Each such lock was the session's own, and `pg_advisory_unlock` returned true. None was left on the shard without an owner.

**Cause.** A cancel ends the wait for the shard at once, and the lock is rolled back. One that comes after the grant, and before the row is sent, fails the statement, and no error frees a session's locks.

**What else was considered.** Freeing what a cancelled statement had gained would differ from PostgreSQL for `SELECT pg_advisory_lock(1), pg_sleep(10)`.
