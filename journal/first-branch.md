# Where the first branch's seconds went

## Problem

The first branch of 10 million rows took 2.4 to 2.9 s, and production's write p99 was 2 to 2.6 times idle meanwhile. The copy
is about 600 MB, and a small C program writes that to the same disk in half a second, so the disk was not the limit. Logging
the time of every failpoint gave this, on six busy cores and with the disk already shared as below:

| Step | ms | Cause |
| --- | --- | --- |
| Reaching production | 140 | The branch node's first TLS handshake, in cold code |
| Checkpoints | 610 | Four flushes share one RocksDB thread, and no shard's checkpoint was ready before the last one's |
| Copy | 2,220 | Processor time at both ends |
| Import | 150 | |
| The cut | 180 | Cold code in three processes |

## What changed

- **The feed connects when its replica starts to lead**, and not at the first branch.
- **A pruned checkpoint deletes its own files.** RocksDB had queued those deletions in the flush pool, and closing waited for
  them behind the other shards' flushes. The first shard now starts to copy after 130 to 270 ms, while the others flush.
- **A piece is 512 KB and travels as plain bytes.** Each 256 KB piece had been allocated twice at each end, and a quarter of the
  receiving network thread's time was page faults of a growing heap.
- **The copy's real cost to production was its compiler.** The first unusual request took 58 uncommon traps in half a second, in
  code that writes share: collections, the codec, Netty. The write path fell back to slow code, and the compiler used 3 s of
  processor in a seed of 3.6 s. With trap limits of zero, production's processor time in a seed fell from 7.8 s to 3.3 s in one
  pair of runs on the busy cores. Nodes now run that way.

## Sharing the disk

The C program wrote 320 MB beside a log that it synced about 1,000 times a second. The log's p99 was 0.5 ms alone in the
quieter runs, and up to 1.9 ms in the others, since the disk had other users.

| Writers | MB/s | The log's p99, ms |
| --- | --- | --- |
| 8, each syncing 256 KB (as it was) | 1,350 | 3.2 |
| 8, direct, 256 KB | 1,140 | 7.8 |
| 1, direct, 256 KB | 980 | 1.2 |
| 1, syncing 256 KB | 330 | 1.5 |
| 2, syncing 256 KB | 590, 770 | 1.2, 0.6 |
| **2, syncing 512 KB** | 910, 1,100 | 0.9, 0.8 |
| 2, `sync_file_range`, 256 KB | 1,080, 1,190 | 0.7, 0.7 |

The log waits for the depth of the disk's queue, and hardly for the rate. So nothing limits the rate, and `QuietDisk` lets a
process sync two pieces at a time. Direct writes would leave the mirror out of the page cache just before an `ALTER` reads it.
`sync_file_range` was a little better, but needs a native call that only Linux has. The price is that the copy's speed follows
the disk's sync latency, and that processes on one disk do not share the limit.

## Not built

- **A socket of its own with `sendfile`.** It would cut most of the processor time, but TLS rules it out between machines, and
  the simulation would no longer run the real transfer.
- **Making the cut during the copy.** It saves a tenth of a second, and after a copy of hours the branch would start hours behind.

## A bug

After a power loss, a finished copy was made again from nothing. The replica loads its flushed state before it replays its log;
that state had no seed yet, so the files were swept as leftovers. The store is now flushed before the copy, and not after it.

## Result, and what is left

With servers and load on the same six cores of a busy machine, the first branch went from 4.3 s to 1.3 s, one run each; other
changes to the store and the nodes fall between the two. Four runs along the way, on eight quiet cores, took 1.5 to 3.1 s.

The write p99 during the copy is still about 10 ms when both clusters share cores and a disk, which is two to eight times idle.
The median rises too, by 0.6 to 2 ms, where the C program's rose by 0.1 ms. That points to the processors and not the disk,
but it is not shown.
