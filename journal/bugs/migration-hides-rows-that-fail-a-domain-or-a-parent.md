# A migration hid rows that fail a domain or a parent

Found by independent model-run testing of 70dcf0bd. A migration added a domain's check and dropped it, or renumbered a parent and dropped the foreign key. Both merged over rows on which PostgreSQL fails.

**Cause.** `MigrationWatch` looked at no table for `ALTER DOMAIN`, and judged a foreign key by the child's columns alone. It also took NULL as exempt under `NULLS NOT DISTINCT`.

**Fix.** It watches a domain's tables, judges a key by both its ends, and heeds that option. Such a statement gives `0A000`, as the manual says.

**Tests.** `MigrationSessionsTest.norMayAMigrationHideARowThatFailsADomainOrAParent`, and the script of this name.
