# Prompt where processors are idle

## The problem

On eight cores at 1,000 writes/s, the idle p99 was [worse than 0.3.0's in every pair](twelve-shards-with-workers.md#on-one-machine). We suspected the moments that are made for `--at`, and the checks of foreign keys.

## The trace

0.3.0 and `29e63afd` ran in turn, three times, on a quiet machine. Each run had four clusters on eight cores each and one disk: two as shipped, and two with other flags.
They had two shards and a million fresh rows, under 1,250 operations a second of pgbench's mix. The ranges cover the two plain clusters, and every sum was right. The host held up the first pair.

| p99, ms | 0.3.0 | `29e63afd` | the latter, with the JDK's trap limits |
| --- | --- | --- | --- |
| writes, 15 to 23 s after the load | 8.6-12.4 | 14.3-23.6 | 20.6, 16.9, 14.4 |
| writes, in the next 8 s | 8.3-10.3 | 11.5-14.5 | 11.6, 12.6, 10.9 |
| reads, then | 2.9-5.0 | 5.6-7.7 | 6.1, 6.3, 6.4 |
| writes beside a seed | 19-32 | 25-39 | 25, 23, 26 |
| reads alone, 8 clients, a second | 4,337-7,341 | 6,863-7,718 | 6,420, 7,542, 7,800 |

- In the first window production's compactions took up to 0.48 cores, and 0.3.0's none that showed. That is not changed here.
- The rest fits the batches. A read waits for the sync of the entries ahead of it, and a commit for two particular disks and not the quickest two.
- **Neither suspect showed.** In 7 s of a leader's profile, on a table without foreign keys, their code had 0.03% of the samples and the moments' none. By reading, a moment costs a shard three requests and one log entry, and holds no write.

## What changed

**A leader batches only while at most two of its processors are idle.** Otherwise each follower has credit for 2,000 messages a second, and none is a spare. A machine of two cores so always batches, and keeps the 3 ms that this adds at a distance.
No limit at all was not tried: one saturated shard on a large machine would send a message for every read.

**A shard's compiler speculates again.** With trap limits of zero, every lambda that captures a value was allocated by a native call, which showed as `Unsafe.allocateInstance` in the profile.
The limits were there for seeds and builds. The last column shows no harm to a seed, and builds now run in the worker, which keeps the limits.

The two were timed only together, in turn with 0.3.0, on four cores of a busy machine and in windows of a few seconds:

| | 0.3.0 | now |
| --- | --- | --- |
| the mix at 1,250 a second: median, ms | 3.4, 4.2, 3.3 | 2.6, 2.7, 3.0 |
| its p99 | 21.0, 23.1, 19.8 | 15.6, 17.8, 19.8 |
| µs in the replicas and the gateway | 1,873, 1,889, 1,711 | 1,566, 1,608, 1,640 |
| reads, 8 clients, a second | 6,945, 6,006, 4,892 | 6,900, 7,782, 9,758 |

That machine is noisy, and had not shown the loss in every pair either. The quiet run was not repeated.

## The gateway

At 1,000 writes/s on four cores, about two fifths of its time goes to waking threads and putting them to sleep: a poller, one or two carriers, and the network thread twice.
The floor is about 70 µs, for a prototype with one thread. Each option ran beside 0.3.0's gateway, in two windows:

| | its time over 0.3.0's |
| --- | --- |
| as shipped, just restarted | 1.09, 1.18 |
| `jdk.pollerMode=1` | 0.81, 0.94 |
| one carrier | 0.90, 0.70 |
| both | 0.73, 0.81 |
| and huge pages with compact headers | 0.88, 0.89 |
| both, with huge pages and G1 | 0.64, 0.65 |

None is kept. The first is no public option, one carrier would have a sort hold up other sessions, and G1 pauses. In the quiet run such flags took the carriers from 0.42 cores to 0.27, but the p99 was no better, and on 0.3.0 half as high again.
Carriers that follow the load are the next thing to try.

## Where the goals stand

| | goal | now |
| --- | --- | --- |
| a leader's packets for an operation, 3 ms apart | 2.6 | met: [2.4-2.5](figures-before-0.6.0.md#what-a-write-costs) |
| µs in all processes | 750 | **missed**: 1,111-1,215 |
| a leader's machine at 729 writes/s | 0.7 cores | its process takes 0.28, without a real network or TLS |
| saturated rates against PostgreSQL: reads; updates; transfers | 0.4; 0.7; 0.3 | 0.54; 0.81; 0.29, in one run on four cores. But pgbench shared them, which flatters us. By processor time all are **missed**: 0.39; 0.68; 0.26 |
| three times the capacity | 90% within 300 ms | [met only after the first 7 s](admission.md#transactions-again) |
| a leader killed at 912 writes/s | 396-509 ms | 385, in one run |
| a small write beside 64 scans; the rows about a whole cycle | | not measured here |

By reading, an update by its whole key on a branch is no longer noted, so it needs no transaction. That was not timed.
