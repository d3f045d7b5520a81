# Two timeouts that are not traced

Both came in one whole run of b9265b6c, and neither in that of e8f4b5b4. Between the two, `.ci/seconds` had been renewed from a run that shared its machine, which changed the order of the jobs.
The earlier order is back. That mends neither cause, and no test was changed.

**`BackfillTest.itOutlivesAMergeUnlessThatMovesItsRows`, `widened`.** It ran while all the first clusters started. Five seconds after the backfill began, shard 0 elected another leader.
The command had reported 50 rows, printed nothing more, and in two minutes the test never saw the 149 that it waits for. That may be a real stall, and the reading of key marks is new on that path.
To try: pause the leader while a batch waits at a locked row.

**`DamagedFilesTest.aLoneReplicaFailsTheBranchWithTheCauseAndWorksOn`.** Its wait for "only the rows' file and the log's" took over two minutes. A guess is that compactions got no processor time.
