# An update with `random()` in its condition computed from another row

**Found by:** Independent model-run testing of 870e9bf8. No release had it.

**How it showed.** `UPDATE t SET cents = cents + 1 WHERE random() < 2` turned 100, 200 and 300 into 1, 1 and 1, with no error.

**Cause.** [The fix that tests a volatile condition once](update-and-delete-test-random-twice.md) skips the second test of an unchanged row. That test was also what put the row into the frame
from which `SET` reads, so the assignments saw no row, or the one before.

**Fix.** The update puts its row into the frame itself. The other users of that frame already did.

**Test.** The schedule with `random() < 2` in `TransactionsMatchPostgresTest`, for changed and unchanged rows.

**Along the way.** The first fix's test and script counted rows and assigned only constants, so neither could see this.
