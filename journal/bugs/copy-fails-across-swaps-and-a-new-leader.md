# A `COPY` failed across two swaps and a change of leader

**Found by:** The project's own fault runs. It was a documented limit.

**How it showed.** It got `40001` and stored nothing, if its table or any enum had changed, another swap followed, and the shard then had a new leader.

**Cause.** Only the leader's memory held the swaps before the last.

**Fix.** `PastSwaps` keeps the last 16 that altered tables in the replicated state, and replaces the leader's list. A swap writes its change once more, and followers hold them in memory too. A `COPY` that spans more than 16 still fails cleanly.

**Test.** `LongWorkAcrossSwapsTest.aNewLeaderTranslatesALoadThroughSwapsThatCameBeforeItsTerm`.
