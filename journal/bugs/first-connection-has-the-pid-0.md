# A gateway's first connection had the id 0

**Found by** independent model-run testing of 95eaa617.

**How it showed.** `pg_backend_pid() > 0` was sometimes false.

**Cause.** `Listener` numbered connections from 0.

**Fix.** It numbers them from 1, also when the count wraps.

**Test.** [The script](../../regressions/sql/first-connection-has-the-pid-0.py), since it takes a gateway that no client has reached.
