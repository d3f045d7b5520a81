# A check between two conversions was not run

Found by independent model-run testing of 1149c4f4. Text became `numeric`, was checked to be whole, and became `int`. The merge made 2 of 2.49.

**Cause.** [`LossWatch`](merge-drops-a-column-without-its-check.md) judged a column's net conversion, so only its first lossy step counted. It also missed a check on a generated column.

**Fix.** Each step is judged by itself, and a check on a generated column counts for its inputs.

**Tests.** `LossWatchTest`.
