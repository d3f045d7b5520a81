# Another statement's timeout killed an open cursor

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A JDBC cursor on a selective scan failed with `57014` after other statements of its connection had timed out under a savepoint.

**Cause.** A cursor passes over empty pages in the background, and checked the connection's cancel flag there, whichever statement that was for.

**Fix.** Only the cursor's reader heeds a cancel. [Its wait can be ended](statement-timeout-ignored-while-shard-is-silent.md), and it then closes the cursor, which stops the reading ahead.

**Test.** `ReadPointTest.aQueryThatReadsAheadOutlivesTheCancelOfAnotherStatement`.
