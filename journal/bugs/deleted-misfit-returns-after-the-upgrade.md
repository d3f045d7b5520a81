# A deleted row that was set aside returned after the upgrade

**Found by:** Model-run testing of the conversion of hidden keys, before its release.

**How it showed.** Under 0.3.0 a branch with a key of its own deleted the rows that would not convert, and then converted the column. After the upgrade it showed the same rows.
When production later mended those values, some of the deleted rows were back.

**Cause.** The conversion hid a row's new key only if that row was the one shown there, so that a deleted duplicate would not hide another. A row that is set aside shows nowhere.
The copy of the row in its note covered this up, unless production had changed its key since, or 0.2.0 had written it.

**Fix.** The key is hidden unless *another* row shows there.

**Tests.** `ReplayedEntriesTest.aDeletedRowThatIsSetAsideAtTheUpgradeStaysDeleted`. Comparing the rows just before and after an upgrade could not find it: production must write afterwards.
