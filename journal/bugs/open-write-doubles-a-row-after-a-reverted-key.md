# An open write doubled a row after a reverted key

**Found by:** Independent model-run testing of the fix to [another's new key](open-write-doubles-a-row-after-anothers-new-key.md).

**How it showed.** Another branch's new key was merged and reverted while a write was idle. A second writer did not wait in between, both committed, and the row stayed doubled.

**Cause.** A transaction compared its naming only at its own next step, and the revert had brought that back.

**Fix.** The first statement that writes or locks under another naming fails those who hold locks under the former one.

**Test.** The script of this name, which `./check` runs.
