# A backfill's subquery saw its own batches

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** `DELETE FROM events WHERE day = (SELECT min(day) FROM events)` deleted 192 rows, where the statement matches 100.

**Cause.** Each batch runs the whole statement anew, with one more condition.

**Fix.** The plan refuses a statement that reads, in other rows, a table that it deletes from or a column that it sets. Views, generated columns and the actions of foreign keys count. So does `DELETE ... WHERE parent IS NULL` under `ON DELETE SET NULL`, which has no subquery at all.

**Test.** `BackfillTest.itRefusesToReadInOtherRowsWhatItWrites`.

**What failed, and what is left.** The binder of views would give exact columns, but it binds only what a view may hold. So names are matched on the syntax, and one without a qualifier counts for each table. That refuses a few harmless statements until their names are qualified. `now()` is still each batch's own.
