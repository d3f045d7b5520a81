# SCRAM refused a client that sent no first response

**Found by:** A model-run review of 0.5.0, by reading.

**How it showed.** A `SASLInitialResponse` with the length -1 got `08P01`. The protocol allows that length, and PostgreSQL answers with an empty challenge. No tested driver sends it.

**Cause.** The gateway skipped the length, and took the rest of the message for the client's first.

**Fix.** It sends the empty challenge, and takes the next message as the first.

**Test.** `LoginTest.aClientThatSendsNoFirstResponseGetsAnEmptyChallenge`.
