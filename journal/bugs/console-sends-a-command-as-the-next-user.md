# The console sent a command as the next user

Found by independent model-run testing of a7eaf504. With the catalog down, one user pressed *Approve* and signed out. Another signed in within 15 s, and the approval was sent and audited as theirs.

**Cause.** Each attempt read the tab's token anew.

**Fix.** Any change of the token aborts the calls under way, and ends their attempts.

**Test.** `ConsoleTest.aCommandEndsAtSignOutAndIsNotSentAsTheNextUser`.
