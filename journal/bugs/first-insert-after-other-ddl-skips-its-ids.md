# The first insert after other DDL drew its serial values twice

**Found by:** Independent model-run testing of b42ca4f9. 0.4.0 has it too.

**How it showed.** A script created two tables and inserted three rows into the first. They got the ids 4 to 6, so its first child of row 1 gave `23503`.

**Cause.** The gateway still had the schema from before the second table. It drew, the shard refused the stale plan, and the next run drew again.

**Fix.** A session's first write after its own DDL confirms the schema before it runs. Another session's DDL can still leave such a gap, which the manual allows.

**Cost.** None: the read of the schema replaces the refused write.

**Test.** The last part of `evaluation.sql`, and the script.
