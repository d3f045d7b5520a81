# A removed user logged in for a minute after production was put back

Found by independent model-run testing of 3419548c.

**Cause.** The catalog posted its users again only once a minute.

**Fix.** It reads each shard's version of the users every second, in both clusters, and posts them when one is behind. The shards must let users in while the catalog is down, so that second remains.

**Tests.** `RestoreTest.shardsThatHaveLostTheRemovalOfAUserAreToldAgainWithinSeconds`, and the script.
