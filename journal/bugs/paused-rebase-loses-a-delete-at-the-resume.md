# A paused branch's delete is lost if it is rebased across a new key

**Found by:** Independent model-run testing of the fixes to holds.

**How it shows.** A paused branch has deleted a row, and is rebased onto another's new key. Production has changed that row's value of the key since the pause. After `resume` the row is back. A live branch is right.

**Cause, by reading.** The rebase moves each hold to the key that its row has among the paused rows, and not in production.

**Not tried yet.** The script is expected to fail.
