# A `COPY` into a dropped table was acknowledged

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A merge dropped and made anew the table of an open `COPY` that had sent no row. The client got `COPY 100`, and the table was empty.

**Cause.** The dropped table was kept, hidden, for a revert. `CrossedSwaps` looked it up by id, found it, and translated the rows into it.

**Fix.** A hidden table counts as dropped, so the `COPY` fails with `40001`. It is the only path that writes to a table by an id from an older schema without asking `Translation.keepsKeys`, which had the check.

**Test.** `WritesAcrossSwapsTest.aCopyFailsIfItsTableIsDroppedBeforeItsFirstRow`.

**Along the way.** The class already had a case of a `COPY` into a replaced table. It accepted any outcome equal to that of a twin whose `COPY` had ended before the merge, and that twin's table is empty too.
