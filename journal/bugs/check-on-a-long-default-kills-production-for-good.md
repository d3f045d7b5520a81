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

**A branch node that 0.4.0 left so.** It logs the change before it places it, so it ended at each start of this build too, as it decoded the rule that it had just encoded at 270 MB.
A new encoding would not do, since 0.4.0 could not read it and apply may not ask for the version. But `Expr.Updated` already computes inputs once, in both releases.
So `PackedRules` stores a rule with its long constants as such inputs, if they repeat by more than a sixteenth of the node's heap. The catalog admits at most half of that. Planning unpacks it, so every replica chooses the same trees.
The change then takes effect. The catalog would have refused all later DDL on that branch, and now refuses only what repeats more.

**Tests of that.** `PackedRulesTest`, `SchemaLimitsTest.aBranchWhoseEditsPassedALaxerLimitTakesDdlThatRepeatsNoMore`, and `long-default-of-0.4.0-still-ends-a-branch-node.py`, which failed before. It passes with three replicas.

**What is left.** By reading, the same repetition in an index, or spread over many checks, still needs one start with more memory, which the script plays with `way-back`. Such a branch is over the branches' room until its column is dropped.
A replica of 0.4.0 that is given a store with a packed rule would not know it for the planned one, and would build it again under another number. That takes a rule which its own heap can hold and its peer's sixteenth cannot. It was not played.
