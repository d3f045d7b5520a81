# A clean stop vouched for a log that had since lost entries

Found by independent model-run testing of 03e44ccd.

**How it showed.** A follower stopped cleanly, one bit of its newest log segment flipped, and it started while the leader was paused. It and the lagging third
replica elected a leader, and 50 of 200 acknowledged rows were left.

**Cause.** The stop token proves that a disk is not an older image. It was taken to prove that the disk had lost nothing. Recovery cut the log at the damage,
and the token still opened the restart gate. A replica whose store was ahead of its log could also lead, and then discarded that store.

**Fix.** The ballot keeps the log's last position beside the token, and the token is presented only if the recovered log reaches it. That also covers a segment
that is cut short or deleted, which no flag for damage would see. The gate stays shut while the store is ahead of the log. Only an override lets such a replica
lead, and it then keeps its store. The ballot has two more optional fields, and old ballots still open. If the logs of a majority are damaged, the group waits
for the operator.

**Test.** `TwoHistoriesSimulationTest.aCleanStopDoesNotVouchForALogThatHasSinceLostEntries`. The script passes, also with `truncated`.

**What failed.** That test first passed with the fix taken out. The lagging replica answered the probe too, which raised the gate's floor again. Its answer
is now dropped, as its pause does in the script.
