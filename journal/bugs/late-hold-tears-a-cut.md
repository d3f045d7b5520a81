# A late copy of a hold could tear a cut

**Found by:** A model's reading of `b56f974e`, an hour after that was made. No run showed it, and no release has it.

**How it would show.** A paused branch holds half of a transfer. Production loses nothing.

**Cause.** A leader now answers a hold once each outcome is proposed, since its marker must follow those in its own log. If it dies, the proposal may be lost. The next leader has no hold, and so logs a void marker, unless a delayed copy of the request reaches it first.
Its marker then counted, although it had not settled the transaction.

**Fix.** A marker counts only once the hold of the leader that logs it has settled.

**Test.** `CommitProtocolTest.aMarkerThatOvertakesItsHoldIsVoid`.
