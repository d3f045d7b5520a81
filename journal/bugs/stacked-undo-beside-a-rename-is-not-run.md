# A rename, a rebase or Alembic hid a stacked undo

Found in the project's own records, as what [earlier](stacked-undo-is-still-recorded-but-not-run.md) [fixes](stacked-branch-brings-back-what-a-later-migration-dropped.md) had left. Trying 56 pairs of migrations showed more forms.
A stacked branch's undo was recorded and not run if it renamed the table or the column, or was rebased first. One that had renamed the table brought back what a hotfix had dropped. With Alembic both merged, and only the recording was refused.

**Cause.** The guard matched statements by their text, which a rename changes. A rebase read the histories only if the branch rewrote a column. And a branch of Alembic's counted as stacked only while it shared an object.

**Fix.** A merge now keeps the version of production that it changed. `SharedEdits` compares the branch with production as that merge left it, by the ids that approvals use.
A diff with its sides swapped tells what the branch lacks, with no noise from objects that both made. That replaces the rules on gained columns.
A rebase asks whenever it crosses a merge with a history, and so does a merge that another has passed. Alembic's revisions in one transaction count as stacked if the branch has one of the merge's statements.

**Cost.** With Alembic and golang-migrate, a branch that tried another's revision and downgraded has the same rows as one that went on and undid it. It is now refused at its request, where it used to be at its recording or not at all.
Three tests had let such a branch merge, and now expect the refusal. A comment on any new object counts as that on any other.

**What stays.** One case leaves no trace to go by. Alembic's revisions share a transaction, and no statement of the lower one is left as it was. The branch then looks like a second head, so it merges, and its recording is refused. `undo-in-one-alembic-transaction-is-not-run.py` shows that.

**Tests.** `MigrationToolsTest.norIsItRecorded`, `norDoesARenameOrARebaseHideAnUndo` and `norDoesAlembic`, and the script of this name.
