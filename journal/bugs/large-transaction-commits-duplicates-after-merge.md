# A large transaction committed duplicates under a new unique index

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Two rows shared a value, and one was renamed under a savepoint. A merge added `UNIQUE`, the transaction rolled back to the savepoint, and both rows were committed.

**Cause.** Staged writes can only be read in key order. They were made again row by row, each through all its versions, and checked as they went. So one row's first version met another's last, and the state at the savepoint was never checked.

**Fix.** The replay only takes locks. A second pass then checks, for each version that takes a value, that no other row has it at the end of the same step. Any two rows that ever share a value are caught at the step where the later took it,
so a rollback needs no further check. The pass is skipped if no table has a unique index, and otherwise reads the staged rows once more.

The locks had a like flaw, which was reasoned: a value's lock got the step of whichever row came first in key order, and a rollback could free it while an earlier step held the value. They are now taken for the transaction's first step, which may keep one longer than needed.

**Test.** `LongWorkAcrossSwapsTest.aDuplicateThatASavepointWouldBringBackDoesNotFitANewUniqueIndex`.
