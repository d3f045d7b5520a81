# A valid commit failed at a busy parent after a new foreign key

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A transaction was open when a merge added a key. Its commit got 40001, because its parent was locked for 2 s.

**Cause.** The check ran inside the vote. It can wait only 1 s there, since other shards may have prepared, and no search for deadlocks sees a wait for those.

**Fix.** A commit's only shard now hands the check back, and the gateway runs it as an ordinary step. Before a commit on several shards, the gateway takes that step if it knows of a newer schema or another leader.

An idle gateway hears of neither by itself. So a transaction that has left a shard alone for a second now reads the schema before it commits, and its keep-alives find a new leader.

**What is left** is a swap or an election in the last second before a commit on several shards. [A script](../../regressions/writes/commit-just-after-a-new-key-fails-at-a-busy-parent.py) shows it, and its control failed on 0.4.0.
A round trip before every such commit would shorten that second and not close it, since a swap can always fall between the check and the vote. The other shards have then prepared, and cannot go back to being open. Waiting without a bound there is the hang that the 1 s ended.

**Cost.** A round trip or two for a transaction that is open across a swap or a change of leader, in a schema with foreign keys.

**Test.** `RowLocksTest.aCommitWaitsForTheParentOfAKeyThatCameMeanwhile`, and `SessionsTest.anIdleGatewaysCommitWaitsForTheParentOfAKeyThatCameMeanwhile`.
