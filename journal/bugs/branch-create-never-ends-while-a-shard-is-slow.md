# `branch create` never ended while one shard was slow

**Found by:** The project's own records: two minutes at the peak load on 48 shards, until the load was lowered.

**How it showed.** With the shards' answers 200 ms late, every cut was void, and the command tried for ever. It did so even with no write at all.

**Cause.** A cut needs every shard to hold its votes at one moment. Each hold ran out 90 ms after it began, whether or not it held anything up. Nothing bounded the tries.

**Fix.** The 90 ms begin when the first vote or swap waits (`Cuts.obstacle`). A hold that nobody meets lasts 3 s. Under steady commits across shards, a shard that needs
more than 90 ms still voids every cut, and must, since writes come first. So `Patience` ends the tries after 10 minutes, with an error that names the slowest shard.
A new branch is dropped then, which can cost the mirror, so it tries for at least as long as the copy took.

**Test.** `CommitProtocolTest.aHoldThatNoCommitWaitsForOutlastsASlowShard`, and two cases of `EndlessWaitsTest`.

**Along the way.** With a clock for each shard, one transaction could have waited 90 ms on each shard in turn. A hold that runs out therefore logs its marker at once, and news of
markers already travels with every answer. A cut without any hold was considered: it would have to leave out commits that are logged before the marker, and a branch is a prefix of each log.
