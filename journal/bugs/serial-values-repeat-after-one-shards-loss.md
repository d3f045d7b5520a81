# Serial values came again after one shard's loss

**Found by** independent model-run testing of 3419548c.

**How it showed.** Shard 0 lost its last writes, and the operator accepted that. New rows then got the ids of rows on the other, intact shards: silently under a key of tenant and id, and with `23505` otherwise.

**Cause.** The counters lived on shard 0 alone, and went back with it.

**Fix.** After each lease the leader sends the counter to every other shard, without waiting. A new leader compares its counters with those copies. After an override, which the term shows, no lease is given until every shard has answered. After [a cold start](serial-values-repeat-after-a-cold-start-from-copies.md) leases wait for a silent shard for 15 s, and the counters rise when it answers.

**Cost.** A small log entry on each shard for a lease, or for several that come together.

**What is left.** A copy that was still unsent when its leader was lost for good, which takes a loss within milliseconds of the lease. And shard 0 put back from copies with no override, or with one replica, while another shard stays down for over 15 s.

**Weighed.** Taking the column's `max` would scan the table, and one explicit value at the end of the type would use the counter up for good. Waiting for the copies would let any slow shard hold up inserts on all.

**Tests.** `CountersTest`, and the script.
