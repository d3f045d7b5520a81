# A COPY committed at a Sync that it should ignore

Found by independent model-run testing of a7eaf504. A client sent Execute for `COPY ... FROM STDIN`, a Sync, the rows, and then a statement that failed. The copied rows stayed, where PostgreSQL undoes them.

**Cause.** The gateway looks whether Sync follows an Execute, and then commits before it answers. But that Sync arrives while the `COPY` reads, and the protocol says that it ends nothing.

**Fix.** A `COPY ... FROM STDIN` is never the last of its batch. It commits at the Sync after CopyDone.

**Test.** `regressions/sql/copy-commits-at-a-sync-that-it-ignores.py`.
