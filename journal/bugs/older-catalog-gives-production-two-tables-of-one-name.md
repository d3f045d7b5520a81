# An older catalog gave production two tables of one name

Found by independent model-run testing of 03e44ccd.

**How it showed.** With the catalog put back from a copy that was one `CREATE TABLE` old, `status` was all up. The first DDL failed, and the next made a second
`payments`. With an empty catalog, DDL hung.

**Cause.** The catalog's versions and ids are plain counters, and it never compared them with what the shards had been told.

**Fix.** Each new leader of the catalog asks production's shards for their schema version, the version of their users, and their highest id of a switch or cut.
If one is ahead, it refuses every change, and its `status` says why. Questions are still answered, so that `url` reaches the data. Jumping the counters would
have published the old users. The branch cluster is not asked, since it must not be able to stop production's DDL. After a change of leader, commands wait up to
a second for a production shard that is down. That shard is asked again until it answers, and before each DDL.

**Test.** `RestoreTest.aCatalogThatIsOlderThanProductionChangesNothing`.

**Left open.** There is no way to rebuild a lost catalog from production.
