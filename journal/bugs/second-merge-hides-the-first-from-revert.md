# A second merge of a branch put the first out of reach

Found by independent model-run testing of 03e44ccd. Running request, approve and apply again on a merged branch made an empty merge. `merge revert` then said that it was too late, which was not true. After a real second merge, nothing could name the first, whose dropped values expired.

**Cause.** Revert and finish named a branch, and took its newest merge.

**Fix.** They pass over merges that changed nothing, and take `--id N`. `merge history` shows which merges can still be reverted, and both commands end by naming any other of that branch.
They do not take "the newest that can still be reverted": a repeated revert would then undo the merge before it.

**A sibling.** While a newer merge was under way, a plain revert reached the one before it, which is not what somebody who has just run `merge apply --no-wait` means. That is refused.

**Tests.** `RevertWindowTest`: `anEmptyMergeDoesNotHideTheOneBeforeIt`, `onlyItsIdReachesAnEarlierMerge`.
