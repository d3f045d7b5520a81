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
[On 48 shards](full-size-after-the-first-changes.md), a third of the 49 moves for slowness came after writes had already taken 300 ms.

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

Its machine closes its connections and refuses new ones, so followers need not wait 350 ms to tell it from a pause. The election now follows the closing by about 160 ms. A frozen process and a machine without power take as long as before.

Shorter timeouts for those were not tried: hosts pause a sound leader for 100 to 300 ms, and each election fails some open transactions.
