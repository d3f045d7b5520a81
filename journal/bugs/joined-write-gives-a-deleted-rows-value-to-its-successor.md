# A joined write took a row for the one whose key it had got

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** One transaction deleted line 1 and closed the gap. A waiting `UPDATE ... FROM` gave the deleted line's price to the next line. After two parents exchanged keys, each child got the other's owner.

**Cause.** [The earlier fix](joined-write-skips-renumbered-rows.md) noticed a row under another's key only if the values that the query read had changed.

**Fix.** The shard knows when it follows a row. If the new key is another of the same request, it refuses, and the statement starts again. The gateway's repeated requests are gone.

A first fix asked again whenever a key came back without a row. An exchange of keys leaves none without one.

**Test.** `RowLocksTest.aJoinedWriteTellsRowsApartThatLookAlikeUnderEachOthersKeys`. The second case has the script `joined-write-takes-the-other-parents-value-after-a-swap-of-keys.py`.
