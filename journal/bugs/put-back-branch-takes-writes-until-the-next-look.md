# A branch that was put back took writes until the catalog's next look

Found in the project's own records, as what [an earlier fix](put-back-branch-cluster-forgets-a-lock.md) left.

**How it showed.** A branch cluster was put back to before a `branch lock`. For up to 5 s it took writes to that branch.

**Cause.** The shard trusted its disks, which look the same after a plain restart.

**Fix.** A leader whose shard has started from its disks alone, which Raft's history tells it, asks the catalog which branches are locked. Writes, commits and counters wait for the answer. Those of a branch that it names wait on, until the catalog's look has locked that again. When no branch is in doubt any more, the leader logs so. Elections, and restarts of a minority, therefore never need the catalog.

| option | verdict |
| --- | --- |
| The catalog tells the shards at its next look | Every cold start would hold all branch writes for up to 5 s. |
| Every new leader asks | A failover would stop branch writes while the catalog is down. |
| The shard locks by itself from the answer | A second way to lock, which a late answer could use after an unlock. |

**Cost.** If all replicas of a branch shard restart while the catalog is down, its branches answer queries and take no writes until the catalog is back. A lock is a promise about data, and that is only time. Production is not affected.

**What stays.** A lost `branch unlock` leaves the branch locked, until the command is run again. If the catalog is put back too, nobody knows of the lock.

**Tests.** `PutBackLockTest`, which failed before, `LockCheckTest`, and the script.
