# Production that was older than the catalog took no DDL, and `status` said that all was up

Found by independent model-run testing of the fix for catalogs that are older than production.

**How it showed.** Production's only replica was put back from a copy that was one `CREATE TABLE` old. Every later DDL failed with a message about versions, also after a restart.

**Cause.** The catalog looked only for shards that were ahead of it, and only once a term. A restore of production starts no term of the catalog.

**Fix.** The leader asks production's shards every 2 s. If one is behind the schema that the catalog had recorded before it asked, `status` says so and names the remedies, and DDL is
refused with the same words. That ends by itself when the shard has its latest folders back. Users and branches can still be managed. A shard whose replicas all start empty
is reported in the same way.

The shard is not brought forward unasked, which would hide that the rows written since are gone. [The operator can have it done](restored-shard-has-no-way-on.md).

**Test.** `RestoreTest.productionThatIsOlderThanTheCatalogIsReportedUntilItIsBack`. The script took a failed `up` for a failure of its own, and passed if any node was down for
any reason. It now asks for the mismatch by name.
