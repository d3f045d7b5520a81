# A gateway whose disk hung let a removed user write on

Found by independent model-run testing of 85347c78. 0.4.0 was right.

**Cause.** [An earlier fix](put-back-shards-admit-a-removed-user.md) saved the list of users on the thread that also ends removed users' connections. That thread could wait for the catalog there too.

**Fix.** Both happen on a thread of their own, one at a time.

**Tests.** `NewestUsersTest.nobodyWaitsForASaveThatHangs`, and the script.
