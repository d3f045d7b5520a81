# Fetch or build

## The problem

Each shard did its build three times. On [twelve shards](twelve-shards.md) the median first replica was done in 34 s, the second in 43 and the third in 52, and one took 254.
A leader built slowly on purpose while both followers did, so in the peak's merge all twelve shards changed their leader.

## What a fetched range must be checked against

A checksum and a read-back show that a file holds what its maker computed. They do not show that it computed the right rows. With one maker, a flipped bit there reaches all three
replicas, and the comparison before the swap finds them in agreement.

These costs are sums of steps that were timed alone, in µs a row: a build with its verification 1.4, a read 0.22, a copy 0.09 in and 0.07 out, and translating about 0.4, which is the remainder.

| Design | A fetched row | Mean of three replicas | One replica's mistake |
| --- | --- | --- | --- |
| All build | | 1.4 | Is outvoted |
| One builds. The others add up their own source's range, and read the file through | 0.75 | 1.0 | **Reaches all three** |
| One builds. The others also translate their source again, and compare digests | 1.15 | 1.3 | Is found |
| **Two build. The third fetches if their digests agree, and reads the file through** | 0.53 | 1.13 | Is found |

The plan was the second, and we first thought of mending it into the third. That would keep almost nothing of the gain. The fourth is safe, is the cheapest for a slow replica, and copies half as much as either.
The fetcher need not even read its source: the ranges' digests of what they consumed must add up to the one that its own store keeps.

Reading a file through before it is used doubles its read-back, for 0.22 µs. Without that a wrong file would be ingested, and cost the whole build. A Bloom filter is only checked against its checksum, so a wrong one can reach
two replicas, but not the third.

## Ranges are not logged

Cuts follow the sizes of local files, so replicas must be told the same ones. The plan was a log entry, which needs a command, state and a way to clear it. But no answer depends on agreement: a build's name is a hash of its
definitions, its source's digest and its cuts, and replicas whose names differ never meet. So each proposes its cuts to the leader, which keeps the first in memory. A change of leader in that moment loses the sharing of one build.

Nothing is claimed either. A replica waits for a range that a peer has under way for about as long as its own last range took, and then builds it.

## Wrong guesses

- Builders at first left every fetchable range to the fetchers until one fetch had been timed. Copies that paid the node's budget then took 7 s for half of a table that one replica built alone in 3. A fetch's age now counts while it runs, and builders take ranges from the far end.
- We expected replicas to start together. The one that had lent a seed flushed in 0.6 s, and the others in 3.3 and 4.0, since the budget paces a build's first flush. So it built everything, and the lead went to it.
  A leader now keeps the lead unless it stands still, or needs over 10 s more and half as long again.

## What it gains

On a small shard, nothing. These are the runs of [the worker](worker.md#what-it-gains): 4 million rows in 13 ranges. The slowed replica lost 2 ms of every 3 on each core to a real-time process.

| | All build | Fetch or build |
| --- | --- | --- |
| Merge, s | 5.8, 5.0, 6.1 | **6.8, 5.7, 7.5**, each replica fetching 1 to 4 ranges |
| With one replica slowed | 4.4, 4.7, 4.6 | 4.6, 4.9, 5.3 |
| That replica's build | 12.6, cut off, 11.4 | 12.7, 14.2, 11.8, fetching 4 or 5 |

No lead moved in any run. We see two likely causes. So few bytes are not streamed by the worker, and go through the node at 0.9 µs a row and on its budget. And a replica starts four ranges at once, which is a third of these, before any can be fetched.

So only a source of 1.5 GB or more is shared. There the gain is still arithmetic: it has not been measured, and the mechanism should go if a run on large shards does not show it.

## On real processes

Independent model-run testing lowered the sizes for sharing and streaming, and merged 9 to 13 ranges under writes. A file damaged on arrival was refused. Every replica finished after the leader and a fetcher's worker were killed in mid-fetch.
With five replicas, the leader was drained to a new node in mid-build. After both merges, rows and index were right on each of the two replicas that we read from.

## Taken out

It gained nothing on [twelve shards](twelve-shards-with-workers.md) either. Its last chance was the case that it was made for. One shard had 8 million rows and no writes, each replica one core, and one follower was stopped for 20 ms in every 30.
The sizes for sharing and streaming were lowered to nothing, and fetching was switched on and off in turn.

| Seconds | Fetch or build | All build |
| --- | --- | --- |
| The merge | 6.8, 6.1, 5.8 | 5.8, 7.0, 5.9 |
| The slow replica, which fetched 6 or 7 of 12 ranges | 44, 16, 16 | 19, 20, 24 |

The first run was cold. We should have seen the first row coming: a merge waits for two replicas, and a range is fetched only once two have built it, so beside a slow third those two build everything.
The merge took 0.6 to 0.7 s more than their builds, so a slow replica costs it nothing with or without fetching. Fetching brought that replica in a fifth sooner, which nobody waits for, at the price of 1,100 lines
and of writes that were held while ranges were served. `9280fa9b` has the code.
