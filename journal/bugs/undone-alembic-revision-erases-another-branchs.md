# A branch that had undone an Alembic revision erased another's record of it

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** A branch upgraded to `tax`, downgraded, and upgraded to a sibling. Another's `tax` was merged and recorded. The first one's recording then deleted that head.

**Cause.** Alembic deletes its former version at every step, so such a delete was never checked. The branch's rows are exactly those of one that is stacked on `tax`.

**Fix.** Only the schemas differ. At its turn, a merge that goes with such a table notes the edited branches that share none of its edits. Their recordings are refused if they replace its version.

**Test.** `MigrationToolsTest.anAlembicHeadIsReplacedOnlyByABranchThatRanItToo`.

**Along the way.** Refusing every replacement of another's version would have stopped stacked branches, and those that are rebased before their first migration.

The first fix covered golang-migrate's table too, and so refused two ordinary branches side by side, whose higher number rightly replaces the lower. `MergeRequestTest` caught that.

**Left.** A branch that joins the two heads with `alembic merge` is refused too, and gets the statements to run. One that tries and undoes the revision only between the other's turn and its recording is not noticed.
