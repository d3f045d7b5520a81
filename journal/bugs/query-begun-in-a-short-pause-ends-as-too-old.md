# A query that began in a short pause ended as too old

**Found by:** Independent model-run testing of 2971ff5c. No release had it.

**How it showed.** A join that began while one shard's node was paused for 2 s failed with 72000.

**Cause.** [Fixing the instant on all shards](slow-query-sees-a-later-commit-without-the-earlier.md) leaves out one that is silent for 1 s. The join needed that shard only after it had sent rows, and could no longer start again.

**Fix.** A query whose instant lacks a shard computes all its rows before it sends one. Reading the late shard anyway would bring the wrong answer back, and waiting for it would stop queries that never need it.

**Test.** The script `query-begun-in-a-short-pause-ends-as-too-old.py` in `regressions/`.
