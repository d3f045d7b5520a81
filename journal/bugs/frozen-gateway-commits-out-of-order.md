# A frozen gateway's commit was seen without an earlier one

**Found by:** the project's own records. It was what [the first fix](slow-query-sees-a-later-commit-without-the-earlier.md) had left.

**How it showed.** With three replicas, one slow link and a gateway that was frozen for a moment, a query saw a payment without the order that had been acknowledged before it began.

**Cause.** A commit waited 50 ms for the other gateways to hear of its stamp, and then went on. A gateway that had not heard, or had just started, committed below that stamp on a shard that the query had yet to fence.

**Fix.** The 50 ms now decide only whether a query must try again. Each fence names the gateways that wrote on its shard since before the query. If there are any, the query asks the shards who wrote above its stamp, and asks each of those whether the first had heard before it acknowledged (`CommitOrder`). Without a yes it takes a later instant, in which a dead or frozen gateway has written nothing.

The question also tells a gateway whom to tell, so the list of gateways is gone, and with it the gap for one that was added. A message that finds no direct way in 10 ms goes through a shard.

**What was weighed, and not written.** No reader can do this alone: while all shards commit, it cannot tell which commit ended before another began. So writers must either hear of each other or wait for the reader.

| option | why not |
| --- | --- |
| A second round, which confirms that nothing has committed | Under load it never does. |
| Shards hold acknowledgements until the reader has fenced all | Simpler, but writes would wait for reads, and so for the slowest shard. With a bound on that wait, one slow shard would starve every query. |
| A commit waits until all gateways, or all shards, have heard | One lost machine with a gateway and a leader would stop all writes. |
| Leases between gateways | The answer would depend on clocks. |

**Cost.** A plain query over several shards sends its fence before its reads, which is one round trip more. Beside writes it takes one more round that confirms the leaders, and beside the writes of several gateways one to those. Commits pay what they did, but only for gateways that write beside such queries.

On three gateways and three replicas, 5,854 such queries beside 38,000 commits kept the order and got no error, while a gateway was frozen and killed and a leader was killed. The slowest took 343 ms on an overloaded machine.

**Tests.** `CommitOrderSimulationTest`, which fails in 2 of 4 seeds without the question, `ReadPointTest.twoGatewaysCommitsBetweenTwoShardsFencesKeepTheirOrder`, and the script. `aCommitGoesOnWithoutAGatewayThatIsCutOffAndAQueryLearnsOfThat` fails if a gateway forgets whom it passed over, which 8 seeds of the simulation did not notice. The first used to list its gateways and wait a minute for them. It now lists none, and expects the later instant.
