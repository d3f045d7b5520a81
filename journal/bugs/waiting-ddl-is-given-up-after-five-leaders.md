# DDL that only waited was given up after five leaders of the catalog

**Found by** the cluster simulation, when other changes moved its seeds. The fault is as old as the rule.

**How it showed.** A `CREATE TABLE` on production waited for a merge's open attempt, while faults changed the catalog's leader seven times in nine seconds. It failed with `53000`, as if it had stopped them.

**Cause.** A statement that ends the process while it is planned would end every later leader too, so the fifth gives it up. But each leader that found the task unplanned counted, also one that only waited for another task.
DDL behind a merge of some hours would have met that with two rolling restarts.

**Fix.** A task that comes to wait for another starts its count again. A wait for a shard does not: every new leader may meet one before it plans, and the rule would then never act.

**Test.** `OverlappingMergesTest.ddlThatOnlyWaitsOutlastsAnyNumberOfLeaders`.
