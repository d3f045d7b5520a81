# A backfill went on in the old unit after a merge

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** `SET fee = fee + 5` stopped half way, a merge turned dollars into cents, and the same command carried on. Some rows ended at 1500 and the others at 1005.

**Cause.** The catalog remembered when a table's keys were rewritten, but not its other columns. Of the statement's names, only the table and the columns that it sets were tied to ids.

**Fix.** `ValueAges` holds the version at which each column was last rewritten, by a merge or its revert. `BackfillReads` lists what the statement reads, through views too, and hashes what its names stand for. A backfill that has changed rows exits 3 if either differs. The catalog keeps the ages only once its own log says that version 6 is in use, so its replicas agree.

**Test.** `BackfillTest.itDoesNotGoOnAfterAMergeChangesWhatItsNamesMean`: a column that is set, one that is only read, and a name that goes to another column.

**What failed, and what is left.** The catalog's history of changes could not serve, since it is trimmed to the oldest branch. The checks used to be made for each shard's place alone, which passed a shard that had finished beside one that had not begun. They are now made once, for the whole pass.
