# A merge waits for its fastest replicas

## The problem

On 48 shards a merge took 410 s, because one leader built for 409 s while its followers were done in 86. A shard was ready only when its leader had built, and
then waited up to 5 s more for the third replica.

All figures below are single runs of the standard cycle on one shard of 8 million rows, at 312 writes/s, with each replica on a machine of 2 cores. A slowed
machine lost 2 ms of every 3 on each core to a real-time process. The idle p99 of an unslowed cluster was between 11 and 20 ms from run to run, so the ratios are rough.
They were taken before the node's budget and the replacement of slow leaders, except where a row says otherwise.

## Two designs

- **All build.** Every replica builds, and the lead moves to one that has finished.
- **Followers build.** The leader starts only after it has handed over. The commit "Try builds on followers only" has it, and the next one removes it.

| Design | Slowed | Merge, s | p99 in the merge, ms | Times idle | p99 after the swap, ms |
| --- | --- | --- | --- | --- | --- |
| Before | none | 17.6 | 18.7 | 1.07 | 14.3 |
| Before | the leader | 140.1 | 313 | 0.71 | 473 |
| All build, always handing over | none | 15.0 | 26.1 | 1.92 | 25.7 |
| All build, always handing over | the leader | 25.9 | 365 | 1.03 | 24.1 |
| All build | none | 14.3 | 33.5 | 1.69 | 23.8 |
| **All build** | a follower | **12.4** | 22.1 | 1.97 | 17.0 |
| Followers build | none | 12.0 | 15.7 | 1.11 | 23.2 |
| Followers build | a follower | 25.8 | 23.2 | 1.00 | 29.7 |

The last four rows have a faster builder than the first four, and the last three also have the mended change log, below. With the leader slowed, its idle p99 was already over 350 ms.

Followers-only is kinder to writes during the build. But with one slow follower the shard pays for two builds in a row, and among 48 shards some follower is always slow.
It also always needs a handover, and cannot finish while no follower is fit to lead. So all build, and keeping the leader's build from harming writes is left to the node's budget.

## A handover is not free

We had guessed that moving to the first replica to finish would always help. On equal machines it gained under a second. The new leader spent 0.55 cores for ten
seconds on what had cost the old one 0.2, while its code was compiled, and the old leader began a follower's warm-up. So a leader now reports its build only when its pace over
the last 2 s puts it more than 4 s from the end. That also keeps short builds from moving anything.

## The replica that is late

It stalls at the swap's entry, and goes on logging and voting. Its own log grows by what is written until it has built, and the leader keeps nothing extra for it, since it has
the entries. The wait of 5 s is gone.

That wait was also what let the third replica's tables be compared. Three ways to compare a late one were weighed:

| Option | Verdict |
| --- | --- |
| The swap's entry carries the leader's digest | The leader would have to wait for the commits in flight, while writes are held |
| The leader asks until the late replica has applied the swap | Lost when the lead moves, which it does as soon as that replica catches up |
| **Each replica notes a digest as it applies an entry that needs trees, and asks its peers** | Chosen. The last to get there hears from all, and it covers a branch's trees too. The notes are in memory, so a peer that restarts in between cannot vouch |

## The rise after the swap

Each thread's processor time, sampled every second, put it on RocksDB's compaction threads: 0.2 to 0.9 cores on every replica, for 3 to 30 s. Deoptimisation and the block
cache were wrong guesses: a follower that stayed one made at most four methods a second not entrant.

The new files belonged to the change log, and matched its old ones in size, one for one. When a snapshot is released, RocksDB rewrites each file of the last level whose sequence numbers are not
zero. A follower takes no snapshot until it builds, so every merge rewrote all of the log that had gathered. The log's family now delays that for good, and its files stay as they were flushed.

| Compaction after the swap, on a replica | Core-seconds |
| --- | --- |
| Before | 2.5 and over 5 |
| After | 0.5, 0.6 and 5.5 |

The 5.5 left no file behind, so it worked on the dropped table. That replica had lent a seed, and so had one more file in level 0. We take it that the sweep's flush set off a compaction
just before the table was deleted, and have not mended it.

## What is left

A follower builds these rows in 10 to 12 s, and the merge now takes about as long as that. With the node's budget, one run on unslowed machines merged in 11.9 s at 0.97 times the idle p99,
and had 1.10 times after the swap. Its swap had a p99 of 131 ms, which was not traced. In a last run with the leader slowed, the lead moved only for the build and not for the slowness, and the run has no result.
