# An index that names a region's zone goes wrong when the JDK's rules change

**Found by:** The project's own records, which had only reasoned it.

**How it shows.** After a restart on a JDK with other rules for the region, a query through the index misses a row that a scan finds. Replicas on different JDKs compute different entries in the same way.

**Cause.** Each node computes an index's entries with its JDK's rules. PostgreSQL has the same fault when its zone files are updated.

**Tried, and not fixed.** The plan was to ship the rules with the product, from ThreeTen-Backport. Compared with the JDK's 2026a, at noon and midnight from 1843 to 2049, its 2026e differs for 116 zones before 1970 and for 14 after, so the switch itself would
have brought this bug to stored indexes. Most of the 14 are real changes of 2026, so rules that stand still would give wrong local times instead. Refusing a peer with other rules would stop every rolling update of the JDK, and does nothing once all are updated.

**What it needs.** An index must record the rules that it was built with, and be built again when they change. The script is expected to fail.
