# A stacked Alembic head covered a revision that production had downgraded

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** `memo` was stacked on `tax`, which was merged, recorded, and then downgraded by a third branch. Recording `memo` put production at a head that includes `tax`.

**Cause.** The delete of the former version was [never checked](undone-alembic-revision-erases-another-branchs.md).

**Fix.** The same: `memo` shares no edit with the downgrade, whose version it would replace.

**Test.** `MigrationToolsTest.anAlembicHeadDoesNotCoverARevisionThatProductionHasDowngraded`.
