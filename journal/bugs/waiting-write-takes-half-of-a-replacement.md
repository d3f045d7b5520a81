# A waiting write took the new rows that reused deleted keys

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A deleted lines 1-2 and inserted lines 1-4. B's `DELETE`, which had waited for A, took the new lines 1-2 and left 3-4. PostgreSQL takes none.

**Cause.** A candidate was only a key. The history of moves knew of changed keys but not of deletes, and a commit shows a delete and an insert as one update.

**Fix.** `Moves` lists deletes too, and `MoveHistory.fate` ends a row at its delete, whichever transaction fills the key again. The rule is in
[transactions.md](../../docs/transactions.md#which-rows-a-write-means).

Deletes are far more common than changes of keys, so the old limits would have made long statements start again for ever beside any steady deletes. Three things prevent that:

- The history grows past its 4 MB while a statement or a kept version is old enough to need it, as long as heap is spare.
- Past 1,024 deletes a transaction keeps fingerprints of the keys, and past 262,144 their range.
- A delete that is forgotten or only fingerprinted matters only for a candidate whose key holds a row.

A row's lock used to pass on when its commit was proposed. That of a deleted row now waits until the commit is applied, because only then is it in the history. The transaction's other rows pass on as before.

**Test.** Two schedules in `TransactionsMatchPostgresTest`, `InterleavingsMatchPostgresTest`, and four cases of `MoveHistoryTest`.

**Along the way.** Comparing the row's bytes would not do: in the script the new rows equal the old ones. A statement by one key still takes the new row. That is the same as having started after the commit, and keeps hot rows free of snapshots.
A prepared transaction that a swap translates now counts as a gap: its list may be in the old keys, and one that holds DDL has no stamp. That was reasoned, not seen.
