# An open delete was lost at another branch's new key

**Found by:** Independent model-run testing of 3419548c.

**How it showed.** On a branch with a key of its own, an open transaction had deleted a row. Production changed another column of it, and a merge made that the key. The commit was acknowledged, and the row stayed.

**Cause.** The write's source named the row by the former key. So the commit took the new key from the row as the statement had found it, and held a key that no row had any more.

**Fix.** Such a transaction [now fails with `40001`](open-write-doubles-a-row-after-anothers-new-key.md). A commit can still be logged just behind the swap, or be prepared or draining at it, and must not fail then.
It holds the row that has its key on the branch, if that row had the former key in its source.

**Tests.** That bug's, and `OwnWriteHoldsTest.aCommitThatIsLoggedBehindProductionsNewKeyHidesTheRowThatItFound`.

**Left.** Such a late commit still misses its row if production has changed the row's values of both keys, the branch's and the new one. Until it is applied, a writer that finds the row under another key does not wait for it.
Finding the row would take a scan of the table inside one log entry. One try to show it, with a swap during the drain of 300,000 deletes, gave right rows. It was [shown and fixed later](prepared-delete-is-lost-at-anothers-new-key.md).
