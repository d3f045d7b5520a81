# One flipped bit in a build's record swapped in a table without a range of rows

Found by independent model-run testing of 70dcf0bd. It had 25,728 of 32,768, and the digests agreed.

**Cause.** A task's record names its files and says that they were read back. It had no checksum, so a resumed build took one file twice on its word.

**Fix.** A record has a checksum in a file beside it, from version 6. Without a matching one, its files are read again and compared with the computed digest, and the build starts over if they differ.

**First try.** Reading again after every restart needed no new file and passed the script, but `aCrashRepeatsNoFinishedPieceOfTheReadBack` holds that a restart does not. That test now opens the gate.

**Tests.** `StoreTest.aDamagedRecordDoesNotVouchForTheFilesThatItNames`.
