# On a branch, a waiting write skipped a row that was updated after an undone insert

**Found by:** Independent model-run testing of a89127c9. No release had it.

**How it showed.** A transaction inserted a key and deleted it again, while production's row with that key arrived. It then updated that row. An `UPDATE` that waited for it took no row.

**Cause.** The commit listed a delete of that key, which was of its own insert. [An earlier fix](open-transaction-misses-the-row-after-its-undone-insert.md) allows for that only while the row is still production's.

**Fix.** A transaction that writes such a row marks its list of moves as incomplete for the table, so statements that waited start again. Listing no move for an inserted row would not do: a row that took a new key looks inserted there, and its later moves are needed.

**Cost.** A large transaction on a branch looks once more in its scratch for each row that it changes.

**Test.** `FedRowsTest.aWaitingWriteTakesTheRowThatWasUpdatedAfterAnUndoneInsert`, and the script.
