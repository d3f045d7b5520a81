# A foreign key missed children that an index lacked

Found by independent model-run testing of 70dcf0bd. On a branch, deleting a parent neither failed nor cascaded for a child that was a misfit of an index on the key's columns and an expression.

**Cause.** The search for children took the index to be whole.

**Fix.** [The reader gives an index's misfits too](index-hides-a-visible-misfit-from-queries.md).

**Tests.** `UnfitRowsTest.anIndexGivesTheRowsOnWhichALaterPartFails`, and the script of this name.
