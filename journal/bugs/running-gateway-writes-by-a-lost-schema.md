# A gateway that ran on through a restore kept what the shards had lost

Found by independent model-run testing of the fixes for restored folders, with this script and `running-gateway-spoils-a-restore-from-one-moment`.

**How it showed.** The catalog and all shards were put back from one moment, and the gateway was left running. Once a later DDL reached the version of its cached schema, an `UPDATE`
stored into another column. And its first write logged the id of a lost cut, which made the catalog look older than production for good.

**Cause.** A gateway knows schemas, cuts, users, branches and leases of serial values by counters, which a restore takes back and uses again.

**Fix.** Each answer of a leader carries its latest committed term and index, and the gateway sends the highest that it has seen of that shard with each request. The leader holds it against its landmarks before any
handler runs. A restore, an override and an emptied group all make the term jump at random, so a lost position never fits. The leader confirms with a majority that it still leads before it refuses, since a deposed one lacks later entries too.
A gateway that is refused sends nothing more by what it knew, ends its connections with `57P01`, and starts afresh in the same process. A login that meets the refusal starts over unnoticed. It costs 16 bytes a request and an answer.

What one shard teaches is used on the others, so the gateway also asks every shard every 3 s, and a question waits for a shard that is down. A gap is left, by reasoning only: a shard accepts a lost cut or schema if the gateway has seen none of that shard's own
lost entries, and reaches it before any shard that refuses. That takes copies of running nodes made just before the stop, or a gateway that was cut off from that shard ever since the copy.

| Not chosen | Against it |
| --- | --- |
| Forget everything after an outage | A plain partition would then break the order of a connection's commits |
| Only poll, and exit if a shard's counters fall | A write that waits for the shard is sent again before the poll is answered, and a change just before the stop is missed |
| After a shard's cold start, wait until all others have been checked | It closes the gap, but one shard that is down would stop the rest |

**Tests.** `WitnessSimulationTest` restores groups of one and three, and shows that pauses, cuts, handovers and restarts never pass for a loss. This script covers the gateway.
