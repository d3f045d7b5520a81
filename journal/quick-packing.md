# Packing a built table more quickly

## The problem

At full size a worker spent 33 processor-seconds on a merge of 31 million rows. [LZ4 was a third of that](generated-builds.md), and packing alone a quarter.

The run's samples, second by second, show that nothing else holds a build back. From its third second to its last a follower's worker had 1.4 cores. The node and the network had 0.35, the host took 0.09, and 0.15 were idle or waited for the disk.
The 0.94 of [that run's table](full-size-after-the-first-changes.md) is a mean over builds that had ended. The 14 slowest replicas were ten leaders and four machines that their hosts had halved, and none waited more than 0.12 cores for its disk. So fewer instructions are worth some bytes.

## Method

The tasks of a real build of 4 million standard rows were replayed with their read-back, past the page cache, on one thread. Variants ran at once on the same cores of a very busy EPYC virtual machine. Figures are thread time, kernel included. Every variant read back to the same digests.

## Options

| ns and bytes for a row of 94 bytes | packing | bytes | verdict |
| --- | --- | --- | --- |
| The library, at acceleration 2 | 143 | 57.1 | Stays for most text, and for indexes |
| Look where a word or a run of zeros starts, with no branches | 122 to 129 | 58.8 to 60.4 | Lost: "Try packing a block by looking only where words start" |
| The same in five shorter loops | 128 against 146 | 58.8 | Lost |
| **Look at the tag and at the fields that a trial chose** | about 50 | 68 | Kept |

An earlier trial of other libraries and levels found nothing: acceleration 8 saves 26 ns for 5 bytes, and Zstandard at its quickest takes three times as long.

In Java a look and its output cost 13 to 18 ns, where the library takes 20 for each repeat, failed looks included. So only fewer repeats gain time. A standard row has three that are worth 8 bytes or more each.
`Packer` finds them in one block of every 512, and keeps to the library unless the result is within a quarter of its size. Entries under 48 bytes always go to the library: an index grew by a quarter, and was packed no sooner. Blocks with next to no repeats pass the test of size too, and so skip the library.
The fields are only places to look. Bytes are compared before they count as repeated, the output is plain LZ4, and the read-back unpacks it with the library. So no version gate is needed.

| the whole standard build, five warm rounds | ns a row | bytes a row, with the index |
| --- | --- | --- |
| Before | 602, 649, 634, 616, 527 | 65.7 |
| After | 528, 477, 515, 485, 504 | 77.1 |

## What it costs

The rows' files are 19% larger until a compaction rewrites them: on the disk, in the page cache and in backups. RocksDB's cache holds unpacked blocks, so it loses nothing, and a block with fewer repeats unpacks sooner.
A later first copy has 0.35 GB more for a shard of 31 million rows, which is 1.2 s at the link's best and 4 s at the last run's median. A merge should gain 4 s in the median and 8 on its last shard, by proportion.
A mirror that exists builds the merge's table itself, so it gains too, and copies nothing.

## Digests

Eight digests take 75 to 95 ns. None was changed. A new one must be kept by every commit and converted in every stored tally, for 20 ns in the earlier trial. A hardware CRC is linear, and so weaker in a sum.
Comparing the read-back by a stream's CRC would need its entries copied side by side, and was reckoned at 15 ns. It was not built.

## Threads

| the replay on two cores, in the idle class, ns a row | processor | wall |
| --- | --- | --- |
| Three threads | 532 to 558 | 388 to 407 |
| **Four** | 536 to 626 | 345 to 383 |
| Five | 433 to 540 | 280 to 333 |

That disk was shared and slow, and the real machines had only 0.15 cores to give, so a worker got one more thread and not two. Each thread takes memory from the sorts. The yield every 24 KB cost nothing that could be measured.
The last ranges are now smaller too. With 25 equal ranges on three threads, the last one ran alone for over a second.

## On real machines

One run of twelve full-size shards had all of this, on other hosts than the run before. A worker took 17 to 28 processor-seconds, 22 in the median, and a replica wrote and read back its files in 10 to 22 s, 17 in the median.

## What it costs writes

One node on two cores merged 9 million standard rows under 730 uneven updates a second. Four builds of one commit merged in turn, three times, on an EPYC virtual machine whose host was busy in the first round. Every row was right. The idle p99 was 3 to 8 ms.

| | writing and reading back, s | the worker's processor, s | write p99, ms | slowest, ms |
| --- | --- | --- | --- | --- |
| Before | 8.7, 6.5, 5.8 | 9.0, 7.5, 7.1 | 28, 17, 7.7 | 57, 31, 27 |
| The packer alone | **10.4**, 4.8, 5.2 | **10.4**, 6.3, 6.5 | 21, 7.6, 8.3 | 53, 24, 31 |
| With the fourth thread, smaller last ranges and huge pages | **10.2**, 4.8, 5.6 | 9.2, 6.4, 7.1 | 18, 12, 9.6 | 47, 37, 32 |
| That, with pieces of 256 KB at the disk | 7.4, 5.2, 5.0 | 8.6, 6.4, 6.7 | 16, 8.4, 8.9 | 41, 31, 40 |

No cost to writes lies outside the earlier range, though the p99 with 256 KB was 1 to 3 ms lower in each round. Only the packer shows a gain here.

## Wrong guesses

- *The library's time is mispredicted branches, so code without any would take a third.* It took nearly as long. This machine ran about 6 instructions a nanosecond of such Java, bounds checks included.
- *The worker leaves a core idle.* It never did.
