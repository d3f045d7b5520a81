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
So `PackedRules` stores a rule with its long constants as such inputs, if they repeat by more than half of the node's heap. Planning unpacks it, so every replica chooses the same trees.
The change then takes effect. The catalog would have refused all later DDL on that branch, and now refuses only what adds a repetition.

**Tests of that.** `PackedRulesTest`, `SchemaLimitsTest.aBranchWhoseEditsPassedALaxerLimitTakesDdlThatRepeatsNoMore`, and `long-default-of-0.4.0-still-ends-a-branch-node.py`, which failed before. It passes with three replicas.

**What independent model-run testing of that fix found.** It first packed from a sixteenth of the heap, which 0.4.0 can hold. A replica that went back to 0.4.0 then built the rule again under another number, and had to fetch a snapshot. No node of 0.4.0 can hold half of its heap twice.
And the catalog first compared sums, so a branch could trade its packed check for 30 that are not packed, which ended the node. It now compares each check and index. `branch-of-0.4.0-swaps-its-long-check-and-ends-the-node.py` shows the second. The script of the first went when no node could go back to 0.4.0 any more.

**What is left.** A check that repeats less can still end the node, as `shorter-check-of-0.4.0-still-ends-a-branch-node.py` shows. By reading, so can an index, or many checks. Those need one start with more memory, which the first script plays with `way-back`.
A second reader found one more: the packed form has no gate, so a node that has packed a rule and goes back to 0.4.0 with more memory, or sends a snapshot to a larger peer of 0.4.0, still makes that one build the rule again. That was not run.
