# Describe ignores the statement's timeout

**Found by** independent model-run testing of 655e66ca.

**How it shows.** With the shards silent, Parse and Describe take 20 s under a `statement_timeout` of 1 s. A Bind with a malformed parameter waits too.

**Cause.** By the tester's reading, `Conversation` starts the timer only for Parse and Execute.

**Open.** Starting it for Describe and Bind too should fix it. There was no time to try that.
