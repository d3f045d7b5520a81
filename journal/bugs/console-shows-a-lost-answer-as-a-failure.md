# The console showed an error for a command that went on

Found by reading the console's code, and then shown in Chromium while production took writes.

**How it showed.** The answer to a revert was lost. The page showed an error, and production was reverted all the same.

**Cause.** A command was sent once, without a key, and any silence while sending or following it ended it in the page.

**Fix.** Each command has an `Idempotency-Key` and numbered attempts, and is sent again for 15 s while the catalog is silent or unavailable. So is the question after an operation's progress.
After that the page says that the command may still take effect.

**Test.** `ConsoleTest.aCommandWithoutAnAnswerIsNotShownAsFailed`, which drops the answer inside the browser. The message after 15 s has no test.
