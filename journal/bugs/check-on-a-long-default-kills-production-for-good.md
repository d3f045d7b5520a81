# A check on a long default killed production for good

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** One `ADD COLUMN` of 220 KB, whose check reads the column 1,500 times, ended the node with `OutOfMemoryError`, and again at each start.

**Cause.** A shard checks the old rows by putting the new column's value in the place of each mention, here 270 MB. The catalog weighed only the table as written.

**Fix.** The catalog adds up those repetitions without making them, and refuses with `54000` what the smallest node could not place. It does so for DDL, merges, and a branch's net edits, where the default and the check may come from different statements. A default such as `repeat('x', 10000)` counts as its result.

**Test.** `SchemaLimitsTest.aLongDefaultCountsForEachMention`.

**Wrong guess.** The first version also charged each default's first copy. That would have refused a lone default of 5 MB, which works.

**Not cured.** A change that 0.4.0 has already put in a shard's log is applied as before. Folding the constants there would change what an entry does on nodes that had room for it.
The way back is by hand, and was tried on a node that 0.4.0 had left so: start it with 8GB, drop the column, and go back to 768MB. It kept its rows.
