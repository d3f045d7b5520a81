# A revision that was undone after another's merge erased its record

Found by independent model-run testing of 70dcf0bd. Between the merge of Alembic's revision `tax` and its recording, an older branch ran it, undid it and went on to `memo`. Production ended with the column and without the revision.

**Cause.** A merge noted the branches that shared none of its edits only at its own turn, and only those that had edits by then.

**Fix.** Until it is recorded, each recording and each merge's start adds the older branches that have been edited since. These are judged by their own edits, since an equal one no longer shows in their diff.

At first a branch that was also rebased in that time still looked like a stacked one, since its base then has the merge. So a rebase now judges its branch too, just before it moves the base.

**Tests.** `MigrationToolsTest.aRevisionThatIsUndoneBetweenAnothersMergeAndItsRecordingStays`, and the script of this name.
