# A merge swapped on a shard that had lost a change of schema

Found by independent model-run testing of 3419548c.

**How it showed.** A merge was built, a table was created, and one shard was put back from a copy made between the two. The merge then swapped, and that shard answered `40001` for good, also with `--accept-data-loss`.

**Cause.** Only DDL asked whether production was older than the catalog. A shard swaps a pending switch from whatever version it has, since others may have swapped first.

**Fix.** A request to arm carries the version that the catalog has recorded, and a shard that is behind it votes no. So it holds for merges, reverts and finishes, and does not depend on the catalog having noticed the loss.
The merge keeps trying, and goes on if the shard gets its latest folders back.

**Tests.** `SwitchProtocolTest.aShardThatLacksAnEarlierSwapVotesNo`, and the script.
