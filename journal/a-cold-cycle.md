# A cycle on the cold shard

**The problem.** A shard of ten times its memory must go through a cycle with no write over 300 ms and a p99 within 1.25 times its idle one, at 730 writes and 5,100 reads a second. It had never run one with those reads.

**The rig** is `scripts/cold-shard`. Each node has a modelled disk of 1 ms, 16 requests at once and 250 MB/s, with no page cache for tables. Nodes have 1 GB, so their block cache of 173 MB holds about a twentieth of 20 million rows and their index.
That is about what a machine holds of ten times its memory. But it hides that a swap also makes the whole page cache useless, and no run had 10 GB on a replica.

## On 32 cores, before the two changes below

One run, with 20 million rows. Every row was right, and the cycle took 57 s.

| phase | idle | branch | alter | merge | swap | after |
| --- | --- | --- | --- | --- | --- | --- |
| writes' p99, ms | 51 | 73 | 40 | 47 | 137 | 41 |
| slowest write, ms | 72 | 120 | 52 | 141 | 141 | 85 |
| reads' p99, s | **9.6** | 14.0 | 14.4 | 15.0 | 15.3 | 15.5 |

| uniform reads, on the leader alone | by key | range | by index | join |
| --- | --- | --- | --- | --- |
| a second | 10,219 | 10,392 | 7,848 | 6,902 |
| of the disk's 16,000 requests a second | 73% | 62% | 66% | 80% |

The leader's node kept at most 787 MB, without its worker, and its loop waited for the disk 63 times. So reads meet their aim of half the disk, and no write took 300 ms.
But **the p99s mean little**: the leader could not keep up with the reads even when idle, and a write's median was 22 ms.

## A cold leader shares its reads

Followers served reads only for a leader whose machine was short of processors. This one used under four of 32, and its followers were idle. We take its loop to have been the limit, with a wake-up of another thread for each read, but have no profile of that machine.
A leader now also shares while its store is cold. Its loop and its disk are then left to the writes. On four cores, where sharing was on anyway, the leader's disk got 400 requests a second and each follower's 3,000.

## Small requests

A write to a cold row waits for the disk three to five times, each time behind the two pieces of 512 KB that a build or a copy keeps under way. With disks and load slowed three times, two threads on each replica read as fast as they could. Three windows of 8 s each, in turn:

| their requests | none | 512 KB | **128 KB** | 64 KB |
| --- | --- | --- | --- | --- |
| writes' p99, ms | 35; under 20, twice | 56; 48; 49 | 20; under 20, twice | 25; under 20, twice |
| their MB/s, of 83 | | 77 | 76 | 41 |

So the depth of the queue costs the writes, and the rate does not. While a production replica is cold, its node and worker now cut each piece into requests of 128 KB. Other nodes keep the large ones, which cost less processor time.
A follower that serves no reads is not cold, and a table under 512 MB is read through the page cache, so neither gains.

**A whole cycle did not show the gain.** Both clusters and the load had four cores, with none idle. Requests of 64 and of 512 KB took turns every 3 s, and the merge's p99 was 67 and 75 ms. The same split of a run with no change gave 50 and 80.
Those two runs, of 10 million rows, held no write over 209 ms. Their p99 was 2 to 3 times the idle one even in the alter phase, which leaves production's disks alone.

## On 32 cores, after both

One run, on another host. Every row was right, the cycle took 80 s, and no node kept over 774 MB of its 1 GB, without its worker.

| phase | idle | branch | alter | merge | swap | after |
| --- | --- | --- | --- | --- | --- | --- |
| writes' p99, ms | 24 | **40** | 14 | 19 | **54** | 29 |
| slowest write, ms | 48 | 72 | 34 | 44 | 55 | 54 |
| reads' p99, ms | 30 | 87 | 17 | 66 | 103 | 105 |

The reads keep up, and a write's median is 6 ms. **The first copy still takes the p99 to 1.67 times its idle one,** and the swap's quarter of a second to 2.3. The cycle was 23 s longer than before, since the followers' disks now serve reads too, or because of the host.
Uniform reads ran at 15,900 a second by key, 11,400 for ranges, 13,000 by index and 11,800 for joins. That is more than before, but on two disks, each at 33% to 69% of its 16,000 requests. So ranges now miss half of that.

## Smaller things

Each figure is the three replicas' processor time for a read, on four cores that they shared with the gateway and the load. One cluster switched between old and new code every 5 s.

| change | before, µs | after, µs |
| --- | --- | --- |
| 20 cached rows behind an index that starts like the key are found in one pass, and not by 20 lookups. Their rate rose from 10,000; 9,800; 9,300 to 13,700; 13,400; 11,100 a second | 193; 183; 195 | 108; 109; 141 |
| An uncached range closes its cursor on its own thread. The allocator's share of a profile fell from 22% to 14%, but the time's gain is within the noise | 237; 337; 293 | 286; 222; 251 |

The pass goes on only while it meets a wanted row in every few, and only on the loop, where a scan passes no long run of deleted keys. A read by index still costs about 110 µs on the shard and 60 on the gateway, against 36 for PostgreSQL in all. The rest of both profiles is flat.

A trim of the change log read one old entry on each follower's loop, only to count bytes. Fetching it ahead would have held the log's application just as long, so a replica whose memory lacks it now estimates the count.

The fault checker **missed** a planted follower that answers before it has applied its index, in 1,753 reads of random accounts. It now reads back every third update of a client, and found that bug 48 times in one run.

## What is left

- Hot rows are fetched when a build ends, so a swap after a head start finds them evicted. Keeping them warm was not built: each block saves only one read, and a second warm table would halve the cache. With disks slowed three times, writes' p99 in the 10 s after a swap was 1.5 and 4.2 times the idle one.
- The loop still waits as [the manual](../docs/storage.md#reads-from-the-disk) lists, above all for large transactions.
- A cold read cost about twice the processor time on 32 cores that it did on four. We suspect the lock of the allocator's one arena, which [bounds a node's memory](memory-of-a-node.md).
- The brake times commits, and not the fetch before them.
