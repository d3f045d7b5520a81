# A stacked branch cannot rename the target of a shared foreign key

Found by independent model-run testing of 7003076d. It was open in 0.5.0. The lower branch adds a foreign key, and the upper renames its target model, for which Django drops the key and adds it under another name. The upper is refused.

**Cause.** That is an undo of a shared edit, which the net edits forget.

**Why it stayed.** Without the refusal, as in b42ca4f9, production got the key under both names. A merge that drops what the branch no longer has would be a new kind of edit. No fix was built.

**In 0.6.0.** Such a branch is told to run the migration on a new one: [the history commits with the swap](../history-with-the-swap.md).
