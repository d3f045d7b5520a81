# A developer wrote and destroyed production's rows through a revert

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** A user with only the role `developer` ran `merge revert --discard-new-data --fill 'credit = 1000000'`. A hundred acknowledged payments were gone, and a new account had that credit.

**Cause.** `RevertCommands` asked only who may apply the merge, whatever the options. The approval covers the merge and its exact undoing, but neither option.

**Fix.** Both options also need the role `application`, which may write those rows anyway.

**Test.** `AccessControlTest.aRevertThatWritesProductionNeedsARoleThatMay`.

**What failed, and what is left.** `merge apply --keep 0` is still the choice of whoever applies.
