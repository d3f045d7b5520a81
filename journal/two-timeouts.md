# Tests that failed now and then

The first two came in one whole run of b9265b6c, and neither in that of e8f4b5b4. Between the two, `.ci/seconds` had been renewed from a run that shared its machine, which changed the order of the jobs.
The earlier order is back. That mends neither cause.

**`BackfillTest.itOutlivesAMergeUnlessThatMovesItsRows`, `widened`.** It ran while all the first clusters started. Five seconds after the backfill began, shard 0 elected another leader.
That was [a bug](bugs/backfill-waits-for-an-inherited-transaction.md), and is fixed.

**`DamagedFilesTest.aLoneReplicaFailsTheBranchWithTheCauseAndWorksOn`.** Its wait for "only the rows' file and the log's" took over two minutes. We guessed that compactions got no processor time. That was wrong.
The test's steps, repeated on four shared cores, stuck in one of twelve clusters. It had three large files and no leftover: a flush had split the rows into 318 and 814 KB, and nothing needed to join them.
The test now waits for the bytes of the rows and the log, whatever their files. Any leftover is as large as either.

The listings showed one more thing. A sweep waits only for the reads that began before it looked, so later moments still hold the dead rows, and its compaction copies them. RocksDB's own drops them five seconds later. That costs a rewrite, and nothing else.

**`StreamedFilesTest`** failed once on starved cores, and its output is lost. It asked the system for a free port, closed it, and listened there a moment later. Those ports also go to outgoing connections, of which a whole run makes thousands.
It and `TcpTransportTest` now take ports that nothing else gets. The other candidate is a stream that is silent for 3 s, after which the node fetches the file by design. Neither was seen again.

**`bad-block-in-records-stops-node-for-good`** once failed after 3 s, so while its cluster started. Its output is lost, and **the cause is not proved**. Fifteen starts of that cluster at a load of 100 to 220 all worked.

| Suspect | Found |
| --- | --- |
| The last job's nodes still had the ports | A real flaw, and mended. `Cluster.kill` waited for the processes' arguments to vanish, which comes before their sockets close. In 11 of 12 tries nearly all ports were still taken when it returned, for 0.1 to 0.8 s. It now waits for the exits, and none was taken in three tries. A node whose port is taken ends `up` early, as seen then. But the next job needs longer than that to start a node, so it would take a far slower death |
| [The JDK's race at a node's start](bugs/node-dies-as-it-starts-in-the-jdks-own-set-up.md) | Fits as well, and was removed earlier |
| `up` takes three looks at a process without arguments for an exit | Needs a process that stays 200 ms inside `exec`. Not seen, and left |
| The fault suite's ports, from 20100 | They lie in one job's range, but in its second hundred, which no script uses |
| The launcher's archive of classes | It is made before any job starts, and renamed into place |

A script that fails now prints the end of each node's log, and what a failed program said.

**`EarlyWorkSimulationTest`** failed in a whole run of 5bb464cb, since two runs of its first seed differed. Alone, that happened 17 times in 40. RocksDB numbers the files of one flush in no fixed order, and a snapshot's copy was paced by each file's size.
That test now prices every piece alike, so its copies are still paced, and 24 runs gave one fingerprint. The other simulations still pay by the byte. Any that paces a copy of unequal files can fail in the same way.

**`ShortFaultSuiteTest.aPlantedBugIsFound`, for `CUT_KEEPS_ORDER`,** failed in one whole run of b42ca4f9: the checker did not find the planted bug. The plant takes a connection's last two commits in a cut, and undoes the earlier one.
If both are to one account, that undoes both, and the cut is rightly in order. In a history of 47,711 writes, 410 of 22,229 possible cuts ended with such a pair, and the plant on such a pair gave no finding.
The failed run's history is lost, so this is the likely cause and not a proven one. The plant now takes commits to two accounts, and was found in each of the 13 cuts that were tried.
The plant for `NO_WRITE_BLOCKED` had the same kind of luck: it slows the last write, which adds no finding if that write was slow already. It now takes a quick one. No rule, fault or limit changed.
