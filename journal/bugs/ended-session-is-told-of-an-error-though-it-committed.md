# An ended session was told of an error, though its write had committed

**Found by:** Independent model-run testing of 00c1ba66. Only its case at Sync was in a release.

**How it showed.** 21 of 30 sessions that `pg_terminate_backend` ended during lone inserts got 57P01 as the only answer to one that had committed.

**Cause.** The guard against commits of an ended session also ran where nothing was left to commit, before the statement's confirmation and at Sync.

**Fix.** It runs only if there is something to commit.

**Test.** The script `ended-session-is-told-of-an-error-though-it-committed.py` in `regressions/`.
