# When low priority protects nothing

The pacing rules here have been replaced by [one budget for a node](one-budget.md).

## The problem

A merge at 48 shards held 2,970 writes for over 300 ms, mostly while hosts took a tenth to a quarter of two-replica machines. We had put that
down to the hosts, since a quiet machine never showed it. But promise 2 has to hold on rented machines.

It repeats on one machine, once something takes processor time away from outside. With a quota of 1.3 cores on each pair of two replicas, a
merge held writes for up to 762 ms. The setup is [below](#what-the-rule-gained). A quota stops every thread for the
rest of its 100 ms, so a builder at nice 10 spends the time that writes need later. We had also given builders a floor of 35% of their
time, so that noise could not stop a merge. Two replicas with two threads each then claim 1.4 cores.

## Which signal

| Option | Verdict |
| --- | --- |
| A lower floor for the leader's latency signal | Not built. It times a commit from its proposal, and misses the wait in the socket, where a stall is spent. Nor does a follower hear of the harm it does to another shard's leader on its machine. |
| Only the processors that are spare, as seeds do | Not built. It would about halve a merge on two healthy cores, and a host's limit cannot be seen from inside. |
| A timer on the shard's loop, while it builds | Built first: 762 ms fell to 270, and p99 from 438 to 68. A large commit would look like a stall, and seeds and compactions learn nothing from it. |
| **One thread in each process that notes when it wakes 15 ms late** | Chosen. It measures the harm itself, whatever the cause, and feeds all background work. It costs 50 wake-ups a second. |

Each stall cuts the share by 40%, and calm gives back a tenth each second. So one pause costs little, and the share settles at about one stall a
second. The floor is now 10%, because the stalls may be someone else's doing.

## The first second was something else

With the builder braked, three runs still had a write of 270 to 311 ms, each in the merge's first second. We guessed the compiler. Sampling
the threads showed RocksDB's flush taking half of the quota, and the builder nothing yet. A build begins with a flush, which
we ran without a limit since somebody waits for it, and at normal priority since it takes RocksDB's locks.

It now runs at 32 MB/s for each spare processor, which on 8 cores is more than a flush can write. That took the slowest write to 112 to 179 ms.
A seed begins with the same flush, and its slowest write fell too.

## What it costs

Under the quota a merge takes 30 to 80% longer. These are three alternating runs each on a quiet machine, with no quota.

| Million rows/s in a merge | Before | After |
| --- | --- | --- |
| 2 cores, against `55ce4fb` | 0.27, 0.51, 0.53 | 0.50, 0.44, 0.48 |
| 8 cores, against `7117006` | 2.07, 1.79, 1.86 | 1.90, 1.75, 1.81 |

So two cores lose about a tenth, probably to the slower flush. On a host that stalls all the time for reasons of its own, a merge under
writes may take 3.5 times as long as the old floor allowed, and gain nothing. We have not run 48 shards again.

## What the rule gained

[One budget](one-budget.md) has since replaced it, and has met a quota only in a model. These runs used `scripts/scale` on one machine, with
2 shards, 12 million rows in memory, and 1,500 writes/s of which 5% were transactions. Each pair of cores held two production replicas, in a cgroup with
a quota of 1.3 cores that the JVM did not know of. The two commits ran side by side.

| | `55ce4fb`, which does not slow down | `60d2cb5` |
| --- | --- | --- |
| slowest write in the merge, ms | **627**, **426**, 210 | 112, 179, 169 |
| write p99 in the merge, ms | 328, 223, 64 | 38, 41, 42 |
| merge, s | 40, 36, 32 | 57, 47, 58 |
| slowest write in the first branch, ms | **385**, 184, 57 | 68, 67, 51 |
| first branch, s | 6.1, 5.5, 5.4 | 8.6, 7.3, 5.2 |
| with no quota: slowest write in the merge, and its time | 70 ms, 21 s | 124 ms, 18 s |
| with a real-time process taking a quarter of each core instead | **352 ms**, 43 s | 196 ms, 39 s |
