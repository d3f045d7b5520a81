# TRUNCATE CASCADE left the rows of a new child

**Found by:** Independent model-run testing of 7986ff5f.

**How it showed.** In the transaction that created both tables, the children stayed, and committed under reloaded parents.

**Cause.** The children were looked up in the committed schema.

**Fix.** A `TRUNCATE` that would pass by such a child gives 0A000, like any action among new tables.

**Test.** `DdlAndRowsTest.aTruncateDoesNotPassByANewChild`.
