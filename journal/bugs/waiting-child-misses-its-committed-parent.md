# A waiting child missed its committed parent

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** About half of the updates that had waited for a row got 23503 for a parent which the row's last holder had just committed.

**Cause.** A row passes on when its commit is proposed, and a unique index shows the parent only once that is applied.

**Fix.** Before its second look for a parent, a check also waits for all that is proposed.

**Test.** The script `waiting-child-misses-its-committed-parent.py` in `regressions/`.
