# Building in chunks

## Problem

A cycle builds its table twice, on machines with about one free core. A row of the standard change cost 1.43 µs, and a program that was
hard-coded for that change took 0.78. The goal was 0.9 µs, or 0.63 of the old cost. **It is not met: a row costs 0.75 to 0.85 of what it did.**

## Method

`BuildBenchmark`, 10 million rows under 1,000 writes a second, with a shard's collector and compiler flags, on a four-core EPYC virtual machine.
Figures are the processor time of the builder's threads, kernel and read-back included. The benchmark's rows are now those of the standard table.
That machine is slower than the one above, and its speed drifted by 15% within minutes, so only figures in one column compare.

## Each change

| Nanoseconds a row; each process's first build comes first | First series | Second, on a busier host |
| --- | --- | --- |
| Before | 2,001, 1,564, 1,578 | 1,897, 1,762 |
| Chunks, a tournament tree and a radix sort (46c5638) | 1,449, 1,498, 1,364 | |
| And numbers by the word, CRC32C, reads of 64 KB (f156d5c) | 1,342, 1,417, 1,322 | |
| And LZ4's acceleration (2ecfa1c) | | 1,761, 1,522 and 1,302, 1,479 |
| And short copies by the word (fd55d29, taken out again) | | 1,510, 1,462 and 1,395, 1,341 |

- **Chunks.** Each step was a call for each entry, through a chain of sinks. Each is now a short loop over about 16 KB. The first build gained most.
- **The sort** is stable and leaves alone what is in order, so entries that agree in their parts cost one look each. It takes about 60 ns a row. It also
  reports its work as it goes, where a large sort used to run to its end without yielding.
- **Checksums.** XXH3 in Java took 46 ns a row. CRC32C does not show in the profile. RocksDB now writes it too.

In running nodes on that machine, with 5 million rows, one replica and no load, the merge went from 1.81 µs a row to 1.40. The branch's first build, which
no rehearsal precedes, went only from 1.69 to 1.63. That is one run each, and the later one also had the node's new budget and a branch's single build.

## Compression

Blocks of the standard table's rows, 92.5 bytes each before compression, alone on one core. The best of six passes:

| LZ4's acceleration | Nanoseconds a row | Bytes a row |
| --- | --- | --- |
| 1 | 192 | 52.3 |
| **2** | 160 | 53.7 |
| 3 | 150 | 54.7 |
| 4 | 150 | 56.4 |
| 12 | 109 | 69.5 |

At 55 MB/s a seed pays 18 ns for each byte of a row. So the second level saves 32 ns in each build and costs 25 in each seed, and every further level
costs a seed far more than it saves. For the same reason blocks stay compressed. Other codecs were not tried.

## Other shapes

One process each, first and second build, in the second series but for the five indexes:

| Change | Before, µs a row | Now | Against the standard change's bytes a second |
| --- | --- | --- | --- |
| An index that does not start with the key | 2.2, 2.1 | 1.8, 1.8 | 0.8 |
| Five new indexes, three of them outside the key | 6.5, 6.1 | 5.1, 5.0 | 0.27 |
| A new primary key in another order | 4.8, 4.8 | 3.9, 3.7 | 0.4 |
| About 19 KB of jsonb, with a `->>` column and an index on `->>` | 902, 862 | 341, 275 | about 1 |

`->` and `->>` on a column with a constant key now skip the other members and build no objects for them. Other jsonb operators still parse the whole value.
A new primary key misses the goal of one half: its rows are compressed, written and read twice, and each has a claim besides.
Indexes that exist already are [kept](kept-indexes.md).

## What is left

A profile of the standard change on a loaded machine, over a process's first two builds:

| Step | Share |
| --- | --- |
| LZ4, both ways | 24% |
| Decoding and merging blocks, and copying entries | 18% |
| The kernel | 16% |
| Translating, and making index entries | 13% |
| Digests, whose hash is fixed by stored data | 10% |
| Packing blocks, and the filter | 7% |
| Sorting | 4% |

No step stands out. The next to try is to decode a block straight into the chunk, which would spare two copies of each entry.

## Wrong guesses

- *The glue and the sort were most of the distance to the floor.* Removing them gained 10%. The cost was spread over every step.
- *The compiler's flags cost a fifth.* With chunks they cost 6 to 10%, in one pair of runs, and without them the compiler took half as much time again. They stay.
- *Library calls for copies of a few bytes are slow.* Copying by the word gained nothing that could be measured. Nor did fetching sorted entries ahead,
  which had paid when each went straight to the writer.
