# The catalogs named the wrong key column, and listed columns out of order

**Found by:** Independent model-run testing of 00c1ba66. No release had it.

**How it showed.** On a connection that had read a table before a column was dropped, `key_column_usage` named the next column, or ended the connection. After a revert, `ordinal_position` was not the order of `*`.

**Cause.** [Columns keep their numbers](jdbc-writes-the-wrong-column-after-a-dropped-one.md) for a connection. One view took a number for a position. New numbers were given in the order of first sight, also to the provisional ids of pending DDL.

**Fix.** Constraints carry their columns' ids. A column that appears among the others moves those after it to unused numbers, so the order holds and no number passes to another column. Pending DDL is numbered on a copy.

**Test.** `SessionsAcrossSwapsTest.aColumnKeepsItsNumberForAConnectionThatHasSeenIt` and `theCatalogsListColumnsInTheOrderOfAStar`. The second case has the script `catalogs-list-columns-in-another-order-than-star.py`.
