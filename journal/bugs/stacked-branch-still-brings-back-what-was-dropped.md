# A stacked branch still brought back what production had dropped

Found by independent model-run testing of b42ca4f9. It did so for a shared column that it had made `NOT NULL`, and for a check of a shared new table.

**Cause.** The guard compared statements by their text, and these were printed otherwise in the merge.

**Fix.** It [compares effects by id](stacked-undo-beside-a-rename-is-not-run.md).

**Tests.** Those of that fix, and the script of this name.
