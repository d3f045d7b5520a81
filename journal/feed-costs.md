# What the feed costs, and how fast it catches up

## Catching up

A backlog of 500,000 single-row commits on four shards was applied at 105,000 to 129,000 changes a second for each shard. The
goal is 200,000. Two suspects were known from reading: each command was decoded twice, and the next page was not logged until the
last was applied.

| Change | Result |
| --- | --- |
| Decode once; read, log and apply three pages at a time | 115,000 and 123,000: no gain |
| A page is one array (`LogRun`) through its three encodings | 112,000 on a slower day. On six busy cores, production's processor time fell from 2.4 s to 2.0 s and the mirror's from 6.0 s to 5.4 s, the first of each with a profiler attached |

So both suspects were wrong guesses. A profile of the mirror shows what bounds it:

| Where | Processor time, s |
| --- | --- |
| The four shards' loops | 2.4 |
| of which RocksDB's write buffer | 0.8 |
| of which sorting each batch | 0.5 |
| of which decoding commits | 0.2 |
| The JIT compiler | 1.3 |
| The collector | 0.5 |

That is nearly 5 µs of one thread for each change, or about 200,000 a second before any start-up. The whole catch-up lasts one
second, of which 0.1 to 0.2 s pass before the first page is applied, and the code is still being compiled when it ends. One
shard with the whole backlog reached 162,000. Going further needs a cheaper write to the store, such as sorted files for a
long backlog or a write buffer that several threads fill. Neither was tried.

## Steady cost

- **A read that finds entries needs no round of heartbeats.** Applied entries are right whoever leads. Only "nothing new" is
  confirmed, and a deposed leader soon has nothing else to say.
- **The feed rests 50 ms between reads**, where it was 25. Each read costs the mirror a Raft round, so this halves its syncs.
  `branch wait`, a cut, a switch and `verify` end the rest at once, so that nobody who waits pays for it.
- **An idle feed's long poll goes past the router.** The router takes a slow answer for a lost leader, and had been asking both
  followers about it many times a second.
- **The quota on a branch's own rows is measured once for each allowance**, and not on every commit.

With 4 shards of 3 replicas, 1,000 writes/s, 25 branches and two derived tables, the branch nodes went from 0.85 to 0.49 of a
core (one run each, on busy cores). Changes to the Raft log and the store fall between those two runs as well.

## Trimming

Once the log is full, the leader bisects it every second to find where to cut. That ran on the shard's loop. After a bulk load
the old entries are large and long out of the cache, so writes could wait for several disk reads behind a build. It now runs on
a worker. This was found by reading, in a search for three writes that waited 300 to 500 ms on
[64 machines](first-run-on-many-machines.md), soon after a load. That it caused them is not shown.
