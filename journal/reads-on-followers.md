# Followers serve a loaded leader's short reads

## The problem

Applications read about seven times for each write, and every read went to the leader. At the customer's peak that is 5,100 reads a second on a shard, beside followers that were five sixths idle.
On the reference machines a packet costs over 100 µs, so those reads' packets alone would take one of the leader's two cores.

## What it can win

A read costs its leader two packets and its execution. On a follower it costs the leader a share of one question and its answer. With a round trip of 3 ms, each follower asks at most 333 times a second, however many reads it serves.
So sharing loses below about 700 reads a second, and above that the leader's cost stops growing. A read waits as long as before, since the leader too must hear from a follower before it answers.

| option | verdict |
| --- | --- |
| A lease | Depends on clocks. Not built. |
| The gateway asks the leader for an index, and then a follower | 24 gateways cannot share a question, so the leader keeps both packets. Not built. |
| The follower asks, and the leader runs its usual barrier | Works for five replicas too, but takes two round trips. Not built. |
| **The follower asks, and its question is its vote** | Chosen. It is in the leader's term after the read came, and two of three are a majority. Groups of five, and of four during a move, do not share. |

## What the textbook's read index misses

- **A follower may be ahead of its leader.** It can apply an entry that the leader has committed and not yet applied. The leader's code was written when all that any client had seen was applied there, and a lone write waits for no barrier.
  So the leader answers only with an index that it has applied, and a follower shows nothing beyond that. While reads come, it applies no further.
- **Prepared transactions** may be visible on another shard already. We expected that only the leader knows them, but one that can be visible anywhere is in the log. The follower asks again, up to four times, until those that it met have ended.
  Locks do not matter, since such a read takes none.
- **A spare follower** is up to 75 ms behind. The leader now sends the entries that an answer names along with it.
- **Lost history.** Only a leader can tell whether its log holds what a gateway saw in an earlier term. So the gateway takes a follower's answer only from the term of its own latest mark.
- **Answers to an earlier life.** Questions are numbered from a random start, or a restarted follower could take a late answer for its new question's.

Anything unusual goes back to the leader: another schema, a rider, a second page, an error. So swaps needed no new rule. Reads at an instant, and those of a transaction that has written on the shard, never leave it.

## Measurements

`scripts/shared-reads DIR 0 5840 cycle --warm-up 10 --window 5`, with `--sharing NEVER` beside the default, three times on a quiet virtual machine of 32 AMD EPYC cores. Each replica had two cores, and they were 3 ms apart. Every sum was right.

| | the leader alone | shared |
| --- | --- | --- |
| operations a second, with 256 clients | 11,638, 11,356, 9,681 | 17,630, 18,098, 16,279 |
| **At 5,840 a second** | | |
| the leader: cores; packets a second | 0.99 to 1.02; 11,500 | 0.34 to 0.42; 3,200 |
| each follower, cores | 0.08 to 0.14 | 0.57 to 0.71 |
| writes' p99, ms | 28, 26, 28 | 18, 12, 15 |
| reads' median, ms | 7.5, 7.4, 7.7 | 8.6, 8.1, 8.7 |
| the merge of a million rows, s | 4.9, 5.0, 5.6 | 3.4, 3.7, 4.3 |
| its slowest write, ms | 175, 482, 382 | 134, 135, 45 |

It costs a read 1 ms, and the three replicas together a third more processor time. A long build will get less of a follower that serves reads, and more of its leader. That was not measured.
Our first runs were void: pgbench's two threads took seconds to prepare their statements, so every window began behind.

## How the test did

`ClusterSimulationTest` passed 15 seeds with sharing always on, and the checker's short run passed with it on for two nodes of three, as it now always is. `FollowerReadsSimulationTest` passed 24 seeds. Of three planted bugs it caught two in each of three seeds: reading before the answer's index is applied, and ignoring prepared transactions.
It **missed** the third in six seeds: a leader that answers before it has applied. A write also looks at rows that are not yet applied, so that rule may be needless. It stays, since we did not prove that of every request.

Later, `SharedReadsSimulationTest` checked that rule itself, on the log alone, and caught the third bug in the first four seeds. No client's view has shown it, even with slow disks and lone writes, so it may still be needless.
The cluster's test got moves, a revert and slow disks. It had counted followers' reads only in its first half second, since the faults took over its listener; it now counts them after each swap and after the revert.

## Not done

- Giving each follower its own keys would double what a [cold shard](a-cold-cycle.md) caches, and was not tried.
- Branches do not share. Their followers may lack the seed.
- Gateways do not prefer a follower in their own zone.
