# A mirror that production had left behind outlasted every branch

Found by independent model-run testing of b66318f8.

**How it showed.** Production was put back from an older copy while a merge that changed a key could still be reverted. With every branch dropped, `branch create` still failed, and advised dropping every branch.

**Cause.** The last drop deletes the mirror, unless such a revert is possible: a majority must then have the mirror before a branch takes writes, and a first copy starts on one replica. The exception also kept a mirror that could never be fed again.

**Fix.** A shard that is asked for its mirror discards it first, if it has diverged and no branch is left. That also covers a mirror that diverges after the last drop. While such a revert is possible, `branch create` waits until a majority has the mirror,
which keeps the reason for the exception, also after a branch shard has lost its disks.

**Test.** `DivergedMirrorTest.withNoBranchLeftTheNextOneCopiesProductionAfresh`.
