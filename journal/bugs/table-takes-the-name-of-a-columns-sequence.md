# A table took the name of a column's sequence

**Found by:** Independent model-run testing of 3a8aff23.

**How it showed.** After a serial column's sequence was renamed to `numbers`, `CREATE TABLE numbers` succeeded, and `pg_class` had two relations of that name.

**Cause.** Only a new sequence's name was compared with those that columns have stored.

**Fix.** Every new relation's is.

**Test.** `DefinitionsTest.noTableTakesTheNameThatAColumnsSequenceKeeps`.
