# A new branch was taken for one that the catalog had forgotten

**Found by:** The cluster simulation, in one seed of 512 at fbabee7b. 0.4.0 has the same code.

**How it showed.** DDL on a branch that had just been created gave `55006`, "the catalog is older than the schema of branch". Nothing had been put back. The branch could only be dropped.

**Cause.** A new leader of the catalog compares each branch's version with its shards'. This one was still being created. A shard held it as of a cut that had been given up, with a schema from after a later DDL on production.
By reading, a branch of the past could meet the same: a report from before its rewind, against its record from after.

**Fix.** Only branches that had started before the shards were asked are compared. Edits that the catalog has really lost also show in the number of their swap, which is checked for every branch.

**Test.** `FailoverTest.aCutThatWasGivenUpIsNotTakenForEditsThatTheCatalogHasForgotten`, which failed before. The seed passes on that commit with the fix. It was not tried on real nodes.
