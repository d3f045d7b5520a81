# A crash amid two commits hung production

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a crash, two valid transactions under a foreign key both stayed prepared, and queries hung until another restart.

**Cause.** A new leader checks a saved transaction's keys again, and first waits for the prepared ones that it inherited. Each transaction was saved on one shard and prepared on the other.

**Fix.** That wait [has a limit](two-commits-after-a-new-key-hang-production.md). One or both get 40001.

**Test.** `KeySwitchTest.aVoteDoesNotWaitWithoutEndForAPreparedTransaction`.
