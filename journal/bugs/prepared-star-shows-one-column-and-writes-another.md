# A prepared star showed one column under another's name

**Found by** independent model-run testing of 3419548c.

**How it showed.** After `RENAME balance TO old_balance; ADD balance`, a prepared `SELECT *` showed the old column as `balance`, while `SET` and `WHERE` meant the new one. A client that read and wrote back lost its updates.

**Cause.** `Reshaper` follows a described column by its id, since [an earlier fix](prepared-star-gives-another-columns-value.md), also when its name has passed to another column.

**Fix.** That case gives the `0A000` that PostgreSQL gives. Either column would be wrong for some client.

**Cost.** A client that only reads must prepare again too.

**Test.** `PreparedAcrossMergesTest.aColumnIsNotShownUnderAnotherColumnsName`. `eachResultColumnKeepsItsValue` expected the old column in this case, so its added column now has another name.
