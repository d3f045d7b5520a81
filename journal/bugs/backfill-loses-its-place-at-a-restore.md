# A backfill lost its place at a restore

Found in the project's own records: the [fix for new keys](backfill-changes-a-rekeyed-row-twice-or-never.md) had made a backfill exit 3 in a restored cluster, where 0.4.0 carried on.

**Cause.** Backups hold rows and the change log, and the key marks were in neither.

**Fix.** When a backfill begins or carries on, each shard puts its mark into the change log, and takes it back there at the first new key. A base holds those that stand, and a restore hands them to the new shards. So the restored backfill carries on exactly if no key had changed.

**A first try failed** its test. A restored catalog had also forgotten when each key and column was last rewritten, so any DDL after the last batch lost the place. Its saved records now hold that.

**Not chosen.** Logging every change of a mark would give the feed an event for each transaction that sets a key, for as long as the table lives.

**Cost.** A new kind of entry in the change log, and a field in a base and in the catalog's records, all from version 6.

**Test.** `RestoredSchemaTest`, with backfills that stop before and after the base, and one whose key changes.
