# An index that named a region's zone went wrong when the JDK's rules changed

**Found by:** The project's own records, which had only reasoned it.

**How it showed.** After a restart on a JDK with other rules for the region, a query through the index missed a row that a scan found. Replicas on different JDKs computed different entries in the same way.

**Cause.** Each node computed an index's entries with its JDK's rules. PostgreSQL has the same fault when its zone files are updated.

**Fix.** `CREATE INDEX` records the rules in the call that names the zone, and every replica computes entries by those. A zone that comes from a column records all regions. The planner takes the record out only if its own JDK has the same rules, so an index
with other rules matches no expression, and the query reads past it. `ON CONFLICT` still finds it, and it stays unique by its own rules. An index made again has a new record, so a merge builds it anew.

An index of an earlier release has no record, and nothing says which rules it was built with, so it must be made again once. A region that the JDK gains later is not in the record, and follows the JDK.

**What failed.** The first plan was to ship the rules with the product, from ThreeTen-Backport. Compared with the JDK's 2026a, at noon and midnight from 1843 to 2049, its 2026e differs for 116 zones before 1970 and for 14 after, so the switch itself would
have brought this bug to stored indexes. Most of the 14 are real changes of 2026, so rules that stand still would give wrong local times instead. Refusing a peer with other rules would stop every rolling update of the JDK, and does nothing once all are updated.

**Tests.** `IndexZonesTest`, and the script, which also covers a zone from a column, a partial index, an upsert, a delete and making the index again.
