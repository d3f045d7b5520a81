# A valid commit failed at a busy parent after a new foreign key

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A transaction was open when a merge added a key. Its commit got 40001, because its parent was locked for 2 s.

**Cause.** The check ran inside the vote. It can wait only 1 s there, since other shards may have prepared, and no search for deadlocks sees a wait for those.

**Fix.** A commit's only shard now hands the check back, and the gateway runs it as an ordinary step. Before a commit on several shards, the gateway takes that step if it knows of a newer schema or another leader.

What is left is a commit on several shards whose gateway has heard of neither. Closing that would cost every such commit a round trip.

**Cost.** A round trip or two for a transaction that is open across a swap or a change of leader, in a schema with foreign keys.

**Test.** `RowLocksTest.aCommitWaitsForTheParentOfAKeyThatCameMeanwhile`.
