# A paused branch's rebase counts some own writes twice

Found by independent model-run testing of the fix to [a paused rebase](paused-rebase-loses-a-delete-at-the-resume.md).

**How it shows.** A paused branch has deleted 10 rows, whose new key production changes before the rebase. Afterwards `own_rows` is 20. The rows that it shows are right.

**Cause.** The count is that of the tree of holds, which has such a row under both of its keys until the next move or a reset.

**Not tried yet.** It needs a stored count of the keys that count on one side only, or a pass in slices that deletes them after the resume. The script is expected to fail.
