# A command that ended after a sign-out erased the next user's token

Found by the project's own checks of 0db9cb29: `ConsoleTest.aCommandEndsAtSignOutAndIsNotSentAsTheNextUser` typed a token on a slow machine, and was never signed in.

**Cause,** by reading. A command that is being retried ends a moment after the sign-out, and then drew the page again. That replaced the form, with whatever had been typed into it.

**Fix.** An ended command draws the page only while somebody is signed in. No cost.

**Test.** That one, unchanged. It meets this order only by chance, and no test forces it.
