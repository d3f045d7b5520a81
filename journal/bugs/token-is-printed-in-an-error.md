# A token with a second line was printed in a stack trace

Found by independent model-run testing of 03e44ccd.

**How it showed.** With a comment under the token in `--token-file`, the command printed the token and no JSON.

**Cause.** The token went unchecked into a header, and the JDK's exception quotes a header that it refuses.

**Fix.** The command line refuses a token that is not one word of printable ASCII, as bad usage and without quoting it.

**Test.** `MainTest.aTokenWithASecondLineIsBadUsage`.
