# Indexes on a long enum killed a branch node

**Found by:** Model-run testing of [enums that are encoded once](../enums-encoded-once.md), before their release.

**How it showed.** A table had 31 indexes on an enum of 900 values of 60 bytes, on nodes of 768MB with four shards. The catalog admitted over 80 branches. A merge then rewrote another column with loss, which holds every other branch, and the branch node ran out of heap. It started again. With 25 branches it passed.

**Cause.** `BranchRoom` weighed a hold by the table's encoded bytes. Those now have the enum once, but each tree's record still has its own copy. We read this from the code, not from a heap dump.

**Fix.** A branch counts a long enum for each table, column, index and check, as the schema's limit does.

**Test.** `BranchTest.aLongEnumTakesEachBranchsRoomForEachIndex`.
