# A requested handover lost a transaction whose cascade was under way

**Found by** a whole run of the checks, in which `aCascadeWhoseAnswerIsLostWithItsLeaderStands` failed with `40001`. It then passed 100 times of 100. With the handover let loose within 8 ms of the cascade, it failed 96 times of 125, and 88 of 124 on 0.5.0.

**Cause.** A transaction cannot be saved while the actions of an earlier step are unfinished. A handover saved what it could and went ahead, though the manual says that a clean stop keeps all transactions. The test only passed if its cascade had ended first.

**Fix.** A requested handover waits for such statements as it does for heavy ones, for up to 10 s. The other reasons to move the lead do not: a shard with steady cascades would keep a slow leader. They can still fail such a transaction with `40001`.

**Test.** `SavedTransactionsTest.aHandoverWaitsForACascade`.
