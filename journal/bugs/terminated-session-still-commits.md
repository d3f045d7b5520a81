# A terminated session still committed

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** `pg_terminate_backend` answered true while a query string `BEGIN; DELETE ...; SELECT ...; COMMIT` was sending its last row. The `DELETE` then committed.

**Cause.** The dismissal was a flag for row loops and waits. The connection looked at it between messages, but a query string is one message, and a commit deliberately ignores a cancel.

**Fix.** `Cancellation.start`, which every statement passes, and `Work.commit`, which every commit of a transaction passes, end a dismissed session.

**Test.** `regressions/access/terminated-session-still-commits.py`, which `./check` runs.

**What failed, and what is left.** A commit that had begun before the dismissal still ends, as in PostgreSQL.
