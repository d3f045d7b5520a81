# One bad machine at the peak

## The problem

Six shards on machines of two cores took 730 writes a second each, at `40c02124`. Each fault struck once.

| Fault | Slowest write, ms | Target | |
| --- | --- | --- | --- |
| A leader is killed | 916 | 600 | The election took under half of that. The new leader's compiler then had 0.2 cores for six seconds |
| It is frozen | 407 | 600 | |
| Its disk does 60 operations a second | 547 | 1,000 | The lead moved up to 4 s later |
| It loses 3% of what it sends | | The lead moves | It stayed for 16 s, and left only when its host turned slow |
| Its host takes half of its machine | 281 | 300 | The lead moved after 3 s |
| A zone is cut off | 1,041 | 1,500 | The slowest shard had elected a machine whose host took a core |
| It returns | 261 | 300 | No gateway was in that zone |

Worse than most of these were faults that nobody had planned. A host that took 1.5 cores for a second held writes for 600 to 1,300 ms.
[On 48 shards](full-size-after-the-first-changes.md), 13 of the 49 moves for slowness came after writes had already taken 300 ms.

## Lost packets

| Option | Verdict |
| --- | --- |
| The round trips that replicas sample | Not built. At 3%, one of them is lost in some seconds, and on a busy connection TCP mends a loss within the noise |
| The kernel's count of resent packets | No. It also rises for a dead peer, and for late acknowledgements: 51,516 against 319 true losses on a busy test machine |
| Losses for each write | No. A lender lost up to 11 packets in 2 s while it copied, and a node may lead many shards |
| **The kernel's count of recoveries, for each packet** | Chosen. The lossy leader had 31 to 53 in 2 s, of 6,000 packets, three quarters of them the tunnel's. Outside a copy none of the other 17 machines had five |

Only a leader counts them. A follower sends nearly all its packets to its leader, so it would look as lossy as that.

## A pile of requests

A slow leader left after 2 s, or 500 ms if an entry of its log was late. But a leader that is short of processor mostly queues requests before they reach the log.

| Change | Why |
| --- | --- |
| A tick counts as a second while 32 requests have waited for over a tick, or reads are slow | The machine's delay must still be clearly worse than a follower's, so load alone moves nothing |
| We first timed only the line of new work. Dropped in "See a pile of requests wherever it waits" | On one core the wait was spread over the line, the log and applying |
| Such a leader goes by its followers' present delays | One that has left for slowness reports that delay for minutes. After two bad spells on one shard, the third leader could not leave, and held writes for 2.1 s |
| A slow leader invites its successor without applying its log | It had up to 5 s for that, and took 370 ms on a slow disk. That rule is deleted |

## A process that has ended

Its machine closes its connections and refuses new ones, so followers need not wait 350 ms to tell it from a pause. A frozen process and a machine without power take as long as before.

Our first version left one tick for the other follower to find out too. One kill in six then took 780 ms: we infer that the only follower that could win was refused, and waited a whole timeout.
The simulation had told both at once. With up to 60 ms between them, 7 of 200 seeds showed it. Now a voter looks for itself, and a candidate stands again after 100 ms: none of 1,000.

Shorter timeouts for those were not tried: hosts pause a sound leader for 100 to 300 ms, and each election fails some open transactions.

## A first takeover

A successor that had never led linked up to 80 classes in its first 300 ms, and each threw away the compiled methods that named it. [The rehearsal](warming-followers.md) had left out most of what a real leader does first.

| Left out | Now |
| --- | --- |
| A store that fetches its misses | The stage's stores are cold by turns. Always cold would teach the compiler that the usual way is rare |
| An update that returns nothing, with two conditions | That is the usual one |
| A line of resent writes, a gateway's witness, and moments | 160 clients meet a handover in every 300 rounds |

What is still compiled then is mostly Netty's and TLS's code for full sockets. A stage on real sockets was not built. A gateway lost 40 methods at a kill, but on real machines its compiler took at most 0.2 cores for a second.

## Measured

`scripts/bad-machine DIR host disk loss kill`: one shard with one core for each replica, at 1,500 operations a second, so a leader needs half of its core. The builds ran in turn, three times each. The first two faults go to a successor that never led.
The machine's disk was shared, other work strayed onto those cores, and the last column's third run was profiled. **So the times of the moves can be trusted, and the slowest writes hardly.**

| | Before | The new rules | And the rehearsal |
| --- | --- | --- | --- |
| Half of the core: the lead moves after, s | 2.3, 2.4, 2.6 | 1.0, 1.6, 2.0 | 2.6, 2.3, 5.8 |
| slowest write, ms | 342, 438, 384 | 912, 524, 499 | 373, 461, 2,088 |
| Slow disk: the lead moves after, s | 0.80, 1.31, 0.90 | 0.36, 0.54, 0.39 | 0.31, 0.35, 0.36 |
| slowest write, ms | 1,394, 1,717, 1,041 | 1,109, 1,745, 934 | 534, 577, 719 |
| The successor's compiler in those two, s | 0.70, 0.69, 0.74; 0.81, 0.80, 0.33 | 1.02, 0.77, 0.87; 0.69, 0.80, 1.01 | 0.61, 0.52, 0.49; 0.58, 0.32, 0.68 |
| 3% lost: the lead moves after, s | Not in 10 | 3.3, 7.3, 4.3 | 3.5, 3.6, 3.8 |
| Killed, with the first version: elected after, s | 0.32, 0.42, 0.37 | 0.25, 0.24, 0.78 | 0.25, 0.34, 0.33 |
| slowest write, ms | 758, 748, 578 | 506, 411, 1,111 | 575, 653, 845 |

A killed JVM took 0.1 to 0.2 s to close its sockets. With the final election, three kills had a successor after 0.19, 0.14 and 0.20 s, and their slowest writes took 432, 212 and 401 ms. One frozen leader held writes for 691 ms.

## What is left

- **Half of one core still holds writes for over 300 ms, and no less than before.** They take 250 ms without a pile, so the lead waits its 2 s, and the handover adds 100 ms or more. With a pile it moved within 0.2 s in a traced run.
- A leader with a delay of under 50 ms stays while both followers are starved, pile or not. That held it in three of eight later faults, when other work had filled the followers' cores. It may explain the 5.8 s.
- The script's disk also delays reads that the page cache serves, which a store does not take for a disk's. So a new leader there waits on its loop for its first 200 ms.
- Nothing was changed for a zone's loss or return.
