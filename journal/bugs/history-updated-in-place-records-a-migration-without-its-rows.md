# A history that is updated in place hid a migration of rows

Found by independent model-run testing of 70dcf0bd. A tool with an unknown table kept one row and updated its version. A migration of rows after the first request was recorded as run, and production never got the rows.

**Cause.** Rows after a request counted only once the named history had grown, and growth meant more own rows.

**Fix.** A second request judges all rows. Without one, the history is compared by [the migrations that it lists](tests-that-empty-tables-erase-productions-history.md) and not only by their number; that part needs version 6.

**Tests.** `DataMigrationTest.rowsAfterTheRequestCountOnceAHistoryIsUpdatedInPlace`, and the script of this name.
