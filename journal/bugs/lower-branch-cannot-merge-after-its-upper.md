# A lower branch could merge no edit after its upper one

Found by independent model-run testing of 768ecd60. The upper of two stacked branches merged first. The lower was rebased and got an index, and its request was refused.

**Cause and fix.** The same as for [a migration that had run before](migration-that-ran-before-is-refused-as-stacked.md): the guard looked at a merge that was in the branch's base.

**Test.** The script of this name.
