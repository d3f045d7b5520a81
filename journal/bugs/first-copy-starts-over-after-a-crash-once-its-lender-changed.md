# A crash repeated the table under way, once the lender had changed

Found by independent model-run testing of 70dcf0bd. A branch node that was killed at 56 of 70 MB fetched 72 more.

**Cause.** Only a seed's first checkpoint is in the log. A later one was kept in memory, so after a crash the leader leased yet another, whose files are others.

**Fix.** From version 6 a replica keeps the later checkpoint in a file beside its pieces, and tries it first when it leads again. The same run then fetched 15 MB.

**What stays.** Production keeps a checkpoint for a minute without a reader. A longer outage still repeats the table under way.

**Tests.** `ArrivingTablesSimulationTest.aCrashKeepsToTheLenderThatTookOver`, and the script of this name.
