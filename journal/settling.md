# Why settling took half a minute more

## The problem

`bench --shards 4 --rows 3000000` was [settled after 14 s in one run, and after 42 to 51 in five](fewer-steps-in-a-write.md#what-it-cost-elsewhere). It looked like a timer of 30 s. There is none.
We noted each replica's `settled`, the files in its trash and the stacks of its sweeps every 4 s, on 8 cores at 200 writes/s, and found two waits of that length.

## A deletion slept

Some branch replicas kept the same 43 files in their trash for 16 s and more, with no build and no sweep. RocksDB deletes a file in steps of 2 MB, and sleeps each off at the rate that it had then. But it cannot cut short a
file that has a second link, so it takes that in one step. A mirror's files are linked by its seed for 20 s. If the mirror's table was dropped in that time while another shard was building, the rate was 1 MB/s, and a file of 30 MB cost 30 s.

| Option | For and against |
| --- | --- |
| A higher least rate for all deletions | 48 shards on a node would each get it |
| A higher rate whenever any file is linked | A build links its source, so that is every merge |
| Unlink such files ourselves | A checkpoint may be about to link them |
| **At least 64 MB/s while a dropped table's files are linked elsewhere** | Taken. Removing one of several links frees nothing, so it harms no write |

The branch nodes were settled over 30 s after their last build before, and within 5 s in the runs after. A compaction's input that is linked elsewhere can still cost such a sleep, of a minute at most.

## The old table is read once more

In the same runs production's sweeps spent 18 to 42 s in the compaction that frees the old table, so the cycle was still settled only after 45 to 53 s, against 55. That is not mended.
A table that was just loaded, at 50 MB a shard, probably lies in the top level, where RocksDB deletes no file by its range. It is then read through at the rate of housekeeping. Stopping other compactions for ranges of 8 MB, and not only from 64,
gave 45 s against 52 in one run each, and was not taken.

## On a quiet machine

The command above ran four times on each side of the change, in turn, on 16 quiet cores with `--warm-up 5 --idle 3`. It was settled after 12.2 to 18.3 s before and 11.1 to 16.2 s after, which is no clear gain.
The slow case came in neither, so these runs cannot show that it is gone. Both sides had that day's other changes to sweeps and compactions.

## The last 95 s at full size

[At full size](full-size-after-the-first-changes.md) the last build ended after 287 s, and the cycle was settled after 383. Branch leaders changed 14 times in between, and we blamed that. **It was not the cause.**
Those moves were for delays of 12 to 24 ms against 2, the branch machines were idle from 290 s on, and no move makes work. The benchmark's record of unsettled replicas shows one production leader, alone from 288 s to 383.

It compacted, for 63 processor-seconds. So did 21 more of the 144 replicas, for 24 to 51, and they were the last 22 to settle. A replica without a compaction typically settled 11 to 13 s after the swap.
RocksDB's threads woke on them as the merge began, at the pace of work that is put off, and took 0.4 to 0.6 cores once the build had ended. Its log was not kept, so the trigger is inferred:
RocksDB merges the top level when it has four files, a load leaves [up to three full ones](own-families.md#small-flushes), and the cycle adds a small one with each seed, build and sweep. Joining small files cannot help when the first of them is the fourth.

| Option | For and against |
| --- | --- |
| Settled no longer counts compactions | It would only hide the work, which also falls on a leader's writes |
| RocksDB waits for eight files | The same edge comes at seven, and every scan reads more files |
| Join the small file with the full ones | It comes too late, since RocksDB has begun. And a load would write its rows once more |
| **Files count by their bytes** | Taken. RocksDB's trigger is eight files, and is set to four while they amount to 3.75 times the largest |

The full files are still merged, after the fourth full flush, as they would be without a cycle. A mirror inherits its lender's top level, and is spared in the same way.
`GarbageTest` shows the mechanism. In [a run of twelve shards](stragglers.md#on-twelve-shards) afterwards, RocksDB's threads took at most 1.4 s on any of production's 36 replicas, up to just after the swap. Its settling was not seen.
