# A change of leader lost a cascade

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a clean restart, an acknowledged joined `UPDATE` had left a child under another parent.

**Cause.** The step that ran the cascade was saved, and its answer lost. The new leader undid the step and ran it again, but no copy holds the actions.

**Fix.** A saved step of that kind which wrote rows has finished, so `InheritedCheck` keeps its writes and only answers again.

Giving 40001 would have broken the promise that all transactions outlive a clean stop. Keeping the writes and checking again at once is unsafe too: a swap during that check would undo them.

**Test.** `SavedTransactionsTest.aCascadeWhoseAnswerIsLostWithItsLeaderStands`.
