# Another gateway gave loaded ids after setval

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After `setval(..., 1000)`, a new connection to another gateway got the id 2, which a loaded row had.

**Cause.** `setval` dropped only its own gateway's blocks, and a block was good for ever.

**Fix.** `setval` notes its position in a further counter on shard 0. A block is good for 2 s after a look at that note. `setval` tells all gateways to look again, and waits those 2 s out if one does not answer. Both need version 6. Draws now wait when shard 0 has been down for 2 s, and not only once a block is used up.

Telling alone would miss a gateway that is cut off, and expiry alone would add 2 s to each `setval` of a dump. The first run still failed, since a new cluster did not use version 6 at once. A gateway that is added later learns of that version within 10 s, and until then its own `setval` reaches no other.

**Test.** `SessionsTest.noGatewayGivesAValueThatASetvalOrARestartHasPassed`.
