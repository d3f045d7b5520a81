# A slow leader is not an overloaded one

## The problem

At the peak on 48 shards, two shards refused 1,051 valid writes with `53000`. Their load was the usual one. Their leaders' hosts took 0.2 to 0.3 cores, and [a backlog made each write dearer](waiting-for-a-quick-disk.md).

| | shard 42 | shard 15 |
| --- | --- | --- |
| The leader | had led for 42 s, and refused after 2 s of backlog | had just taken over, and was excused |
| It handed over, for slowness | 0.2 s later | after 3.5 s |
| Its successor refused at once, by the limit that it inherited, and had caught up after | 0.6 s | 0.3 s |

So [the rule](admission.md) could not tell a machine that had become slow from a load that had grown, and it punished the cure.

## The choice

| option | verdict |
| --- | --- |
| Wait longer than 2 s for any backlog | A real overload would hold every pool for that long |
| Ask whether the machine's delays are high | A saturated leader's are too |
| Compare each second's work with the usual | A leader that makes up for a stall does twice the usual, behind a full pool |
| **Compare all the work since the backlog began** | Chosen. Up to 1.1 times the usual, the load has not grown |

That excuse ends after 5 s, by when the lead has moved if it can. Background work gives way meanwhile, as before.

**It has a price where no replica is quicker,** since the waiting clients hold the other shards' connections. We took 75% of all three replicas' cores for 7 s, under a pool of 1,000 for two shards.
The old build refused 3,489 writes, and 3,685 took over 300 ms. With an excuse of 10 s none was refused, and 11,350 were late. So we halved it, which was not run in that way again.
A shard that is usually at over 90% of its capacity also refuses an overload only after 5 s, and not 2.

A successor no longer inherits the limit. It only loses its excuse, and has one second to catch up.

`OverloadSimulationTest` slows every machine for 4.5 s under a steady load. Without the comparison it fails. The successor's second has only a unit test, and neither has run at full size.
