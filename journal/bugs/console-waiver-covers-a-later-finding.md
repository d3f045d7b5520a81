# Confirming one backfill in the console set aside any other

Found by reading the console's code, and then shown in Chromium while production took writes.

**How it showed.** The question named a backfill of `fee`. Another, of `tax`, ran while it was open, and *Confirm* never asked about that one.

**Cause.** A waiver is a flag, which covers whatever the check finds.

**Fix.** After the answer the console makes the plain request again, and sends the waiver only if the finding is the one that was accepted. Otherwise it asks again. That adds a refused
request to the history.

**Test.** `ConsoleTest.aWaiverCoversOnlyTheFindingThatWasShown`.

**Left.** A backfill between those last two requests is still covered. The approver sees it among the warnings.
