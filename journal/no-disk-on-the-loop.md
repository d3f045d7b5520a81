# The shard's loop does not wait for the disk

**The problem.** A shard read rows on its one loop, so each read that missed the caches stopped everything. On a disk of 1 ms it served under 1,000 uncached rows a second, however many the disk could serve at once.
At full size, one leader's disk at 60 operations a second held writes for 5.5 s, and the lead moved only after 4.7 s.

## The choices

| Question | Option | Verdict |
| --- | --- | --- |
| What does a fetch give back? | The value, with a version to check it by | Not built. Each commit, swap, feed batch and dropped tree would have to invalidate it |
| | **Nothing: it fills the block cache, and the row starts afresh** | Chosen. A row could already start afresh after a lock or a costly expression, and nothing can be stale. A row that misses the same block twice reads it on the loop, so it always ends |
| How does applying know its reads? | Stop at a miss and repeat the command | No: applying changes memory as it goes |
| | **Rehearse the writes through the real followers** | Chosen. Most tables are written blind, so rehearsals stop after 256 batches without a read, until the next read or reshape |
| What of blocks that only the page cache has? | Send every miss of the block cache elsewhere | Costs 25 to 60% more processor time, as measured below |
| | Read with `RWF_NOWAIT` | RocksDB's Java library takes no file system of ours |
| | Time the reads | Not alone: on a full machine, waits for a processor look like a disk, and would switch to the dearer way just at the peak |
| | **Time them, and ask the kernel whether a slow one's thread has read from a disk** | Chosen |
| Reads by key | Fetch, and run the query again | Not needed: a miss takes the way that any short scan takes |

Short scans ran one at a time on under eight cores, so they had to run side by side first. That is safe only if they are really short, so a first slice now gives up at a costly or very large row, and the scan starts again in the narrow line.
An index scan also compiled an encoder only to cut keys off its entries, and now does not.

## Measured

One shard of three replicas, with nodes of 1 GB and 2.4 million rows of about 550 bytes: eight times the block cache. The nodes, the gateway and the load shared five cores of a busy machine. Keys were uniform, writes were 70% updates and 30% inserts, and there were 64 connections.
Every read was checked. Windows were 4 to 12 s, so small differences mean nothing.

**On the model `COLD` of [disks.py](../regressions/disks.py):** 1 ms a read, 16 at once, and no page cache for tables. Its limit is 16,000 reads a second.

| | 0.5.0, one run | Now, two runs |
| --- | --- | --- |
| Reads by key, a second | 784 | 7,899; 6,655 |
| Writes, a second | 1,081 | 4,607; 5,094 |
| Ranges of 20 rows by an index, a second | 356 | 2,922; 2,388 |
| p99 at 730 writes a second, ms | 14.3 | 7.7; **21.5** |
| The leader's most resident memory, MB | 721 | 686; 725 |
| *The leader's disk falls to 60 operations a second, at 730 writes* | | |
| The lead moves after, s | not seen within 9 | 0.70; 0.66 |
| Slowest write, ms | 2,394 | 729; 688 |
| Writes over 300 ms | 7,023 | 381; 273 |

The aim was half of the disk's limit, and **reads reached 42 to 49%, and writes about 30%**. The five cores were the likely limit: the leader alone used 2.1 to 2.4 of them for reads, two thirds of that in its reading threads, with the model's own system calls.
In a profile of ranges, an eighth of the leader's time went to the locks of the C library's allocator. A cold read also costs three wake-ups where a warm one may cost none.
The followers' loops waited for the disk about once a second, which fits the trims of the change log.

**With the files in the page cache,** but for about one read in a hundred. The leader's processor time for each operation, in µs, against the commit before:

| | Before, two runs | Cold at 0.2% of the time, two runs | As chosen, two windows |
| --- | --- | --- | --- |
| 4,000 writes a second | 272; 283 | 343; 385 | 255; 316, of which 70 were a compaction |
| 8,000 reads by key a second | 119; 121 | 190; 197 | 118; 131 |
| The same on 20,000 hot rows | 91; 95 | 85; 89 | not run |
| Ranges, all that it can; and their rate | 609; 656, at 2,200 a second | 430; 447, at 5,300 | not run |

The gains of the side-by-side scans and of the encoder were not measured apart.

## Wrong guesses

- **That any store whose reads wait for the disk should keep its loop off it.** The first rule, "Keep the shard's loop off the disk", made a store cold once it waited for 0.2% of the time. A few dozen reads from the disk a second then sent thousands from the page cache to other threads,
  and the loop itself got busier. Now quick reads pay the waits off. So a loop does still wait, for at most about as long as it spends on its quick reads.
- **That a slow read means a slow disk.** A seek past many deleted keys takes half a second on any replica, so only lookups count towards a leader's delay. And only from 50 ms: followers hardly read, so any lower measure would count against every leader.
- **That the delay alone would move the lead.** It took the 2 s of any slowness, until slow reads counted like queued writes. And a quiet group samples nothing, where a blocked loop used to give the disk away, so a lookup of over a second now counts as one.

## What is left

[The manual](../docs/storage.md#reads-from-the-disk) lists the reads that still wait on the loop. The simulation's cold stores found them, with a stack trace at each wait.
A cycle on a disk of 125 MB/s [still holds writes](bugs/build-of-an-uncached-table-holds-writes.md). Rows of an index scan are still fetched one by one. A replica warms only the hot rows that it has read itself, so a follower warms none. What that warming gains after a swap was not measured, nor was the peak at full size.
