# REPEATABLE READ could not read its writes after a handover

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After unrelated DDL and a clean change of leader, a query of its own row gave 40001.

**Cause.** A shard let an older plan go on only if it remembered the transaction's snapshot, which a saved copy lacks.

**Fix.** A query whose instant has the plan's schema was under way by that fact, so only its table must be unchanged. Nothing more needs saving.

**Test.** `SavedTransactionsTest.aSnapshotShowsItsOwnWritesAfterOtherDdlAndAHandover`.
