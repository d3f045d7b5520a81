# Two timeouts, one of them not traced

Both came in one whole run of b9265b6c, and neither in that of e8f4b5b4. Between the two, `.ci/seconds` had been renewed from a run that shared its machine, which changed the order of the jobs.
The earlier order is back. That mends neither cause, and no test was changed.

**`BackfillTest.itOutlivesAMergeUnlessThatMovesItsRows`, `widened`.** It ran while all the first clusters started. Five seconds after the backfill began, shard 0 elected another leader.
That was [a bug](bugs/backfill-waits-for-an-inherited-transaction.md), and is fixed.

**`DamagedFilesTest.aLoneReplicaFailsTheBranchWithTheCauseAndWorksOn`.** Its wait for "only the rows' file and the log's" took over two minutes. A guess is that compactions got no processor time.
