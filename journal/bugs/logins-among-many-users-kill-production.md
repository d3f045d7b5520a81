# A burst of logins among many users killed production's node

Found by independent model-run testing of 03e44ccd.

**How it showed.** With 5,000 users, 1,000 logins at once ended the shard node with `OutOfMemoryError`.

**Cause.** Each login fetched the whole list of users from three shards.

**Fix.** A login asks for the list's version. The list travels only if that is new, and logins share one fetch. Each change of a user still logs the whole list
on every shard.

**Test.** `LoginTest.aLoginDoesNotFetchAListOfUsersThatTheGatewayHas`.
