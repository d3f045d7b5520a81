# A query that has begun to return rows fails when its node crashes

**Found by:** The project's own records: a lone statement should get no error from a failover.

**How it shows.** A `COPY TO` of 60 MB gets `40001` after some of its rows. No row is wrong.

**Cause.** The scan and its snapshot are on one replica.

**Not fixed, and not tried.** Another replica would have to keep that snapshot, as it does for `REPEATABLE READ`, and the gateway would have to say where to go on, also within a sort. The script is expected to fail.
