# Generated code in the builder

## The problem

At full size a merge took 52 s, of which a worker computed for 41.5 processor-seconds on each replica. A trial that was written by hand for the standard change, with keys of up to
8 bytes and rows of up to 118, took a row from 0.9 µs to 0.65. The aim was that gain for every table, and a merge of 25 s. **It is not met: a row costs 0.87 of what it did, and 0.8 in a build of only an index.**

## Method

A whole build, with its sorts and read-back, ran from RocksDB's files past the page cache, in a JVM with the worker's options. The source had one compacted run and two flushes of updates. Figures are the tasks' thread time,
kernel included, on an EPYC virtual machine whose speed changed by a third within seconds. So the variants ran at once on the same cores, and each profile was scaled to make LZ4, whose work is the same in all, take 230 ns.
Differences under 20 ns are noise. Every variant gave the same digests and file sizes.

## Each change

| ns a row of the standard change | before | after | verdict |
| --- | --- | --- | --- |
| **A generated method for each tree** (`Shortcut`), in place of the translator, the entry encoder and their copies | 122 | 84 | Kept |
| **Pieces of 512 KB at the disk**, and a scan keeps its read-ahead while it reads the index: the kernel | 74 | 52 | Kept. Pieces of 1 MB alone gave 50, and would double what a log's sync waits behind |
| **Komihash with no branch on short lengths** | | about 15 less | Kept. A profile cannot tell it from its callers. Alone it takes 13 ns for a row against 16, and 4.8 for a key against 6.8 |
| **Copies by the word, and one loop that packs a block**: the library's copies | 50 | 31 | Kept. Part of that is the generated method's, and the packing itself did not gain |
| **The compiler may speculate again** | 656 | 640 | Kept. With expressions over text and `numeric` it gains a tenth |
| All of them | 739 | 640 | |
| The same for an index and a rule over rows that stay, which is a branch's alter | 429 | 346 | |

| what lost | result |
| --- | --- |
| The translator's steps joined into one method handle, writing straight into the chunk | No gain: each row still passed through a frame, a view and a buffer. Its compiled loop had 33 KB |
| A block unpacked in one loop, also with the key merged by the word | 54 to 75 ns against 54. The compiler kept nearly every variable on the stack |
| No bounds checks, through `Unsafe` | 708 against 708 |
| No unrolling of loops, or less inlining, to compile sooner | Within the noise, warm and cold |
| Merging by 16 bytes after the range's common prefix, and touching sorted entries ahead | 3% of a build of five indexes |
| A larger young generation | Half as many pauses, each longer |
| A tag read from its block and not from the key, and shared lengths with no branch | Within the noise. Not committed |

The first two are in "Unpack a block's plain entries in one loop", and the fifth in "Try longer heads in a merge, and touching sorted entries ahead".

## Why the translator stays

The generated method copies fields of any type, writes constants, and computes integers and conditions on them. For any other expression it is not made. It decides no error: it refuses a row with
a NULL operand, an overflow, a byte to escape or over 16,000 bytes, and the translator takes that row. Commits and catching up use only the translator. So errors, which replicas store, have one source, and
`ShortcutsTest` need only show that a row which is not refused has the same bytes. It does so on 4,500 random changes.

Generating every expression would gain little. Their time goes to objects and to the functions themselves.

## The quicker packing was not taken

The trial's LZ4 looked at three places in each row, and with a new digest a row took 0.43 µs, in 77.6 bytes against 66.2. Of that the digest gave only 0.02, and it would change stored data.
On a shard of 31 million rows the packing would save a merge about 5 s. Each later seed would take 1.2 s longer at the link's best, and every replica, backup and cache would hold 17% more until the rows are compacted.
It also needs to know where each row's texts start, and the JDK's incubating vector API. These figures are the trial's, and were not measured again.

## Other changes

| µs a row, warm | before | after | what gained |
| --- | --- | --- | --- |
| `jsonb`: a `->>` column, a wider `numeric`, and an index on `lower` | 3.0 | 2.2 | A member is found in the stored bytes, with no parser. `lower` and `numeric` make fewer objects |
| Eight edits and two indexes on 16 columns, with a random `uuid` | 4.4 | 3.7 | The same, and speculation |
| A new primary key | 2.4 | 2.1 to 2.3 | Little |
| Five indexes | 2.8 | 2.6 | Little |
| Rows of 1 KB | 5.3 | 4.7 | The disk's pieces and the hash. Over half of it is LZ4 |

Sorts are flat too. Of five indexes' time a fifth is LZ4 and a fifth the merge of runs, which mostly waits for memory and compares long keys.

## A cold worker

A worker that has not rehearsed spends about 3 s more on its first build, in the compiler and in profiled code. On many cores that was worse: all tasks write the same counters of a profile, and wait for one thread of the optimizer.
The mixed change on 16 threads took 6.3 and 9.6 µs a row in its first build, and 4.8 twice with four such threads. A worker now has one for each four processors, if its memory allows.

`scripts/build-speed` ran in turn on a quiet machine, with 6 million rows, one replica and 8 cores. Its nodes are 8 s old, so the standard change meets a worker that is still rehearsing.

| | before | after |
| --- | --- | --- |
| The standard alter: s; the worker's µs a row | 7.6, 8.3, 5.0; 4.4, 4.6, 2.7 | 3.9, 5.7, 5.8; 2.0, 2.4, 2.8 |
| Its merge, s | 4.4, 4.2, 4.0 | 3.5, **4.6, 4.6** |
| `jsonb` | 5.3, 6.2, 4.6; 14.5, 16.0, 13.1 | 3.1, 3.7, 3.7; 6.9, 7.5, 8.0 |
| A new key | 3.7, 4.7, 3.7; 2.9, 3.7, 2.8 | 4.0, 4.4, 4.5; 3.0, 3.2, 3.3 |
| Five indexes | 5.0, 5.2, 4.5; 3.2, 3.4, 3.2 | 4.7, 5.5, 4.8; 3.0, 3.5, 3.2 |

Only the gain for `jsonb` lies wholly outside the earlier range.

## Two cores

At full size a follower's worker had 0.94 cores. That is a mean over the whole phase, with its idle start and the builds that had ended. So we pinned one node of four shards and 8 million rows to two cores, under 312 writes a second.
All through the merge's build the node used 0.4 to 0.7 cores and its worker 1.0 to 1.5, before and after, which leaves about a tenth of the machine. Nothing holds the worker back but the node.

The worker took 7.3 processor-seconds before, and **7.3** and 6.8 after, in single runs on a busy host. The kernel had 193 ns of a row there. A third of that was copying from the page cache, which larger shards bypass, and a third was switching threads.
The worker still yields every 24 KB. Whether it must in the idle class was not tested.

## What stands in the way

| ns of the 640 | |
| --- | --- |
| LZ4: packing, and unpacking the source and the read-back | 230 |
| Eight digests | 95 |
| The two generated methods, with their copies | 85 |
| Parsing and packing blocks, and the filter | 125 |
| The kernel | 52 |
| Sorting, merging and the rest | 55 |

The Java steps are bound by their instructions, of which this machine runs about 11 in a nanosecond. Halving a row's cost needs files that are larger, or a layout by columns.

**A narrowing such as `bigint` to `int` still copies its table.** A revert does the same cast in place, as an exact one. A merge could too, but each shard plans the merge's revert from the change that it is sent, and would take that column for destroyed.
So it needs a rule for undoing an exact cast, behind the version gate. [That was built later](narrowing-in-place.md), as was [quicker packing](quick-packing.md).

## Wrong guesses

- *The steps' calls and copies were the cost, so removing them would give the trial's figure.* Three rounds of that gained 3%. Only code with no objects between the source's bytes and the result's gained more.
- *Loads waited for earlier stores, as under a defence against speculative store bypass.* A test in C showed that it was off.
