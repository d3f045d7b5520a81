# A build's reads filled the disk's queue

**Found by:** The project's own records: [a p99 of 1.1 to 2.7 s](../measurements-of-features.md#a-table-larger-than-memory) beside builds of a table larger than memory.

**How it showed.** The script of this name keeps a table of 0.7 GB out of the page cache, on three replicas. Merges held writes for up to 1.4 s. The leader's log named its own reads of rows, and applying the log.

**Cause.** A shard reads the rows that it writes one after another, so each read that is a little slower counts many times. A process gave the disk at most two pieces of a build's writes at once, but no limit held its reads past the cache: each builder thread had one of 256 KB under way.
On the slow disk, long waits came every 3 to 7 s, which fits a brake that acts once writes queue and lets go within 3 s.

**Fix.** Those reads take the same two turns as the writes. That makes the waits shorter, and **does not end them**.

Each half of this table is one cluster on eight cores, at b42ca4f9 with a switch for the fix. It merged six times, in turn with and without it. The one with the fix came first in each pair, and later merges tended to be worse.

| Three merges each | p99, ms | Slowest, ms | Over 300 ms | Merge, s |
| --- | --- | --- | --- | --- |
| *A real disk that other work shared, 730 updates a second* | | | | |
| No merge, one stretch | 146 | 248 | 0 | 15 |
| Before | 91, 1,354, 401 | 126, 1,432, 460 | 0, 4,017, 404 | 17, 28, 17 |
| After | 41, 91, 228 | 80, 158, 254 | 0, 0, 0 | 13, 15, 17 |
| *A model of 125 MB/s for each node, 200 updates a second* | | | | |
| No merge, one stretch | 21 | 55 | 0 | 30 |
| Before | 205, 262, 326 | 274, 323, 473 | 0, 22, 119 | 33, 30, 33 |
| After | 78, 96, 220 | 100, 120, **440** | 0, 0, **28** | 44, 29, 26 |

Four runs of the script came before the fix. One on the real disk held no write for over 72 ms, so we wrote the model. Of two on the model, one held writes for 395 ms in its merge.
The other held them for 699 ms in its first copy, waiting for a majority's disks while production's nodes were nearly idle. We suspect the shared disk under the model, and did not trace it.
In the fourth, the model could not keep up with 730 updates a second even with no build, and writes fell 43 s behind. So a shard's rate of writes to cold rows is bound by the time of one read.

**Cost.** These merges were no slower, but for the first on the model. In one later run of the script on the real disk, the merge took 24 s and held a write for 133 ms, against 19 s and 66 ms in the one before the fix. A build of over 512 MB, or a check of as many files, may be slower on a disk that needs a deep queue for its speed. That was not measured, nor were many machines.

**Since [misses are fetched off the loop](../no-disk-on-the-loop.md)** the model keeps up with 730 updates a second, but the promise is still missed. One run, with both clusters and the load on five cores of a busy machine:

| | s | p99, ms | Slowest, ms | Over 300 ms |
| --- | --- | --- | --- | --- |
| Before | 25 | 24 | 62 | 0 |
| Branch and alter | 24 | 236 | 281 | 0 |
| Merge | 46 | 247 | **522** | **282** of 33,757 |
| After | 10 | 47 | 61 | 0 |

The one slow write that the leader explained in that merge had waited mostly for a majority's disks. The rest was not traced. Catching up took 4.6 to 4.8 s, with the fetch of the hot rows.

**Test.** `TablesTest.onlyAReadPastTheCacheWaitsWhileTheDiskHasTwoPieces`. The script stays open.
