# A gateway that nobody could call failed the other gateways' queries

**Found by:** Independent model-run testing of b42ca4f9. No release had it.

**How it showed.** One gateway restarted with a new `port` before the other nodes had. Under writes through both gateways, a query over several shards on the other one gave `57P03`.

**Cause.** [The order of commits](slow-query-sees-a-later-commit-without-the-earlier.md) needs the word of each gateway that writes. Both ways to it dial its `port`, and a node took a new address only from a new generation.

**Fix.** A node takes the address that a gateway announces, also within a generation. Other kinds of node are as before.

**Not fixed.** By reading, a firewall before that port does the same. The error's hint now names that cause. Mending it needs the news to travel in the shards' replies, which changes the protocol, and was not tried.

**Cost.** A gateway's own file must give the `host` and `port` at which the others reach it, as the manual says.

**Test.** `TcpTransportTest.aGatewayThatRestartsAtAnotherPortIsCalledThere`, and the script.
