# A new index failed a transaction whose cascade was waiting

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** A joined `DELETE` on a table that cascades to itself waited for a lock while an index was added. Its whole transaction got 40001.

**Cause.** Actions that wait for the end of a statement hold values of the old schema, and a swap doomed their transaction. Reruns for moved rows and stale schemas also used up the tries for other failures.

**Fix.** Only the statement is undone and run again. Each kind of rerun has its own count.

**Test.** `RowLocksTest.aCascadeThatWaitsOutlivesANewIndexOfItsTable`.
