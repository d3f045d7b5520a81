# DDL that only waited was given up after five leaders of the catalog

**Found by** the cluster simulation, when other changes moved its seeds. The fault is as old as the rule.

**How it showed.** A `CREATE TABLE` on production waited for a merge's open attempt, while faults changed the catalog's leader seven times in nine seconds. It failed with `53000`, as if it had stopped them.

**Cause.** A statement that ends the process while it is planned would end every later leader too, so the fifth gives it up. But each leader that found the task unplanned counted, also one that only waited for another task.
DDL behind a merge of some hours would have met that with two rolling restarts.

**Fix.** A task that was worked out and then waits for its tables starts its count again. A wait for an open attempt comes before the planning, so it only takes that leader out of the count while it lasts.
Our first fix started again there too, and a second reader saw that a fatal statement beside a merge that keeps trying would then never be given up.

**Test.** `OverlappingMergesTest.ddlThatOnlyWaitsOutlastsAnyNumberOfLeaders` covers the wait for tables. Only the simulation meets the other.
