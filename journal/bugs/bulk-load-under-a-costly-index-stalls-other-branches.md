# A branch's bulk load is not priced

Suspected in [a model-run second reading](../each-branch-pays.md#what-a-second-reading-found), and then shown on real nodes.

**How it shows.** A branch inserts 20,000 cheap rows and then 600 whose index takes over 10 ms each. Another branch's write took 4.2 s, on cores that a second cluster shared.

**Cause.** Once a transaction is staged, its plain inserts go a piece at a time, and only rows that go one by one were priced. So the branch never rested, and the drain sized its slices by the cheap rows.

**Fix.** On a branch, a piece whose expressions count for over eight times a piece's writes is declined, and its rows go one by one. Such a load is now as slow as the same rows in small transactions.

**Test.** `LoadTest`, and the script. With the fix the load is still resting when the script's minute ends, so that does not reach the commit.
