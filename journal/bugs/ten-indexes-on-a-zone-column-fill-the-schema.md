# A few indexes on a zone from a column filled the schema

**Found by** independent model-run testing of 3419548c. [Recording zones' rules](jdk-update-changes-what-an-index-holds.md) brought it, and no release has it.

**How it showed.** On nodes of 768MB with four shards, the seventh index on `at AT TIME ZONE zone` got `54000`.

**Cause.** Each holds the rules of all regions, 140 KB, and [long constants](../../docs/limits.md) count 46 times.

**Fix.** The record is deflated, to 28 KB, and equal records share what is unpacked. Such nodes now hold about 30 of these indexes, and larger ones more in proportion.

**Weighed.** One copy for a whole schema would lift that too, but an expression travels without its schema, in changes and in plans.

**Test.** The bound on the size in `IndexZonesTest.recordedRulesAreTheJdksOwn`, and the script.
