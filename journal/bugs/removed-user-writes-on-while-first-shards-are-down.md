# A removed user wrote on while shards 0 to 2 were down

Found by independent model-run testing of 03e44ccd.

**How it showed.** 30 s after `user remove`, the user's session updated a row on shard 3.

**Cause.** What any shard can answer was asked only of the first three.

**Fix.** If none of those has answered in a second, all the others are asked.

**Test.** `ClusterClientTest`.
