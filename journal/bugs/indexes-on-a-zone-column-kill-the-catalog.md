# Many indexes on a zone from a column ended the catalog

**Found by** independent model-run testing of 3419548c. [Recording zones' rules](jdk-update-changes-what-an-index-holds.md) brought it, and no release has it.

**How it showed.** One transaction of 1,000 indexes on `at AT TIME ZONE zone` ended the catalog with `OutOfMemoryError`.

**Cause.** The budget for a change's constants did not count the recorded rules, and the limit on a schema must encode it before it can refuse.

**Fix.** The rules are charged to that budget as they are recorded, and [are smaller](ten-indexes-on-a-zone-column-fill-the-schema.md).

**Test.** `IndexZonesTest.recordedRulesCountAmongTheConstantsOfAChange`, and the script.
