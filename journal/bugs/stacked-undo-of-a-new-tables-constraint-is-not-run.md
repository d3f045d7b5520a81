# A stacked drop of a new table's constraint was recorded, but not run

Found by independent model-run testing of b42ca4f9. Production kept a check and a unique key of a shared new table, and an index whose column was renamed.

**Cause.** The guard compared statements by their text, and these were printed otherwise in the merge.

**Fix.** It [compares effects by id](stacked-undo-beside-a-rename-is-not-run.md).

**Tests.** Those of that fix, and the script of this name.
