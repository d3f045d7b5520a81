# `setval` missed an added gateway

**Found by:** Independent model-run testing of 85347c78.

**How it showed.** A gateway was added while the first was paused. Seconds later `setval` to 1001 returned on the first, and the added one gave 2.

**Cause.** `setval` told the gateways of its own file, and those that had greeted it. A greeting comes once a minute.

**Fix.** A block is good only for 2 s after a request to shard 0. So that shard's leader knows who can hold one, and `setval` asks it. A leader that is younger than that says so, and `setval` waits the time out.

**Cost.** One more request for each `setval`. A gateway that has long been down no longer costs it 2 s.

**Tests.** `CountersTest.theLeaderNamesTheGatewaysThatItHasServedOrSaysThatItIsTooNew`, and the script.
