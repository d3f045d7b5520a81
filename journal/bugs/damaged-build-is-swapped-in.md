# A file that was damaged while a merge stood ready replaced the sound table

Found by independent model-run testing of 70dcf0bd. With one replica, the table gave XX001 after `merge swap` and `merge finish`.

**Cause.** Each file was read once, after its task.

**Fix.** Where production has one replica, a shard checks every block of the switch's files before it is ready, and again when the catalog tells it to go on after it has stood: postponed, blocked, paused, or as a head start. A revert's kept trees are checked too. The existing request to resume is the signal, so the protocol is the same. With peers, damage is mended from them after the swap, and nothing is read.

**Cost.** With one replica, `merge swap` and the apply after a head start read the new files once. A bound on the age of the last reading would have been cheaper, but the script damages the file a moment before the swap.

**Tests.** `StoreTest.aFileThatIsDamagedAfterItsBuildFailsTheCheck`, and the script.
