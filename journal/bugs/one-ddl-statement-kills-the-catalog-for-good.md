# One ALTER TABLE killed the catalog, at every start

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Twenty columns of `char(10000000) DEFAULT ''` ran the catalog out of heap. The task was logged before it was bound, so each leader bound it again.

**Cause.** Binding folds a cast of a constant, here to 10 MB, and nothing counted the results.

**Fix.** `ConstantBudget` counts each constant that an editor makes, and each value that fills a new column, and gives `54000` past 8 MB. The fills of all of a branch's edits count together too, since the shards hold them as constants. A task that is already logged is bound under the same budget, and so fails and ends.

**Test.** `SchemaLimitsTest.shortDdlCannotMakeLargeConstants`, and the script.

**Along the way.** The catalog does not count how often it has started a task, so another way to exhaust it while binding would still repeat.
