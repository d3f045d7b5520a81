# A joined write skipped renumbered rows

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** While one transaction closed a gap in an invoice's line numbers, `UPDATE ... FROM`, `DELETE ... USING` and a joined `FOR UPDATE` took none of the lines.

**Cause.** `RowLocker` matched a shard's answers to its batch by key. A row that had moved to another key of the batch was tested beside that row's join partners, and dropped.

**Fix.** Keys whose rows come back changed are numbered, and asked for again once for each bit of the number. Any row under another's key then falls outside its request, and the statement starts again.

Asking key by key would take up to 256 round trips for a batch of busy rows. This took 9, and no new field. It missed rows that look alike, so [the shard now refuses](joined-write-gives-a-deleted-rows-value-to-its-successor.md) instead.

**Test.** `RowLocksTest.aJoinedWriteTakesTheRowsThatAnotherTransactionRenumbers`.
