# Unread results refused all large statements

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Two clients that sent 5.6 MB and did not read the answer made every other statement over 64 KB fail with `53200`.

**Cause.** A client that falls silent loses its room for messages when another needs it. But only reads counted as silence, and these connections were blocked in a write.

**Fix.** A write counts too, in units of 64 KB.

**Test.** `MessageReaderTest.aClientThatDoesNotReadItsAnswerIsDisconnectedOnceItsRoomIsNeeded`.

A large statement that runs long, or waits for a lock, still keeps its room.
