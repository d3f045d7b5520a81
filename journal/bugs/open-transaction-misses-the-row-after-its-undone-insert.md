# An open transaction missed the row that came after its undone insert

Found in the project's own records, as a lead beside [a related bug](undone-insert-hides-a-production-row.md). A transaction on a branch inserted and deleted a key, and production then inserted it. Until its commit the transaction did not see that row: its `UPDATE` and `DELETE` skipped it, and its `INSERT` hid it.

**Cause.** Only the commit left such a pair out. Reads took it for a delete.

**Fix.** Reads and writes look through it, in memory and in a large transaction's scratch, and the key's next write starts anew. A write in memory takes its source from the staged one before it, so it always tells the row's net change.
A statement that waited for the key's lock keeps a row that is still production's, where the list of deleted rows would have made it skip that.

**Cost.** A large transaction on a branch looks once more in its scratch for each row that it writes. The model of `StorySimulationTest` had the old rule, and now has the manual's.

**Test.** `FedRowsTest.anInsertThatIsDeletedAgainHidesNothingWhileItsTransactionIsOpen`. Its cases were also run by hand with three replicas, before and after.
