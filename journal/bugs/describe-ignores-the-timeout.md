# Describe ignores the statement's timeout

**Found by** independent model-run testing of 655e66ca.

**How it shows.** With the shards silent, Parse and Describe take 20 s under a `statement_timeout` of 1 s. A Bind with a malformed parameter waits too.

**Cause.** `Conversation` started the timer only for Parse and Execute.

**Fix.** It starts for Describe and Bind too, as in PostgreSQL.

**Test.** The script, which failed before. `./check` runs it.
