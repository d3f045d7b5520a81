# A check on a long default killed production for good

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** One `ADD COLUMN` of 220 KB, whose check reads the column 1,500 times, ended the node with `OutOfMemoryError`, and again at each start.

**Cause.** A shard checks the old rows by putting the new column's value in the place of each mention, here 270 MB. The catalog weighed only the table as written.

**Fix.** The catalog adds up those repetitions without making them, and refuses with `54000` what the smallest node could not place. It does so for DDL, merges, and a branch's net edits, where the default and the check may come from different statements. A default such as `repeat('x', 10000)` counts as its result.

**Test.** `SchemaLimitsTest.aLongDefaultCountsForEachMention`.

**Wrong guess.** The first version also charged each default's first copy. That would have refused a lone default of 5 MB, which works.

**A node that 0.4.0 left so.** We first took the change to be in the shard's log, and gave a way back by hand: start the node with 8GB, and drop the column. A stack trace then showed that production's leader dies before it logs anything, and that the catalog sends the change again at each start.
So a catalog that takes up a change which some shard lacks now measures it again, and refuses it. `SchemaLimitsTest.aChangeThatWasPlannedUnderALaxerLimitIsNotSentAgain` and `upgrade-frees-a-shard-that-a-long-default-had-stopped.py` test that.

**What failed.** Sharing the repeated constant when a definition is decoded and compiled was not enough: production's leader then ran out of heap while it encoded the definition.

**Not cured.** A branch node logs the change before it places it, and still ends at each start. It needs one start with more memory. The script does that with the argument `way-back`: a start with 4GB, the drop of the column, and a start with 768MB, after which the branch takes DDL.
A stack trace shows the node dying as it decodes the rule that it has just encoded, at 270 MB. The store keeps that encoding, so sharing the constant in memory cannot be enough. A form that refers back to a repeated constant would be, but 0.4.0 could not read it, and apply may not ask for the version. That was not built.
