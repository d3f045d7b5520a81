# A leader waits for a quick disk

## The problem

At the peak on 48 shards a leader's process took 720 µs an operation, and two shards refused valid writes with `53000`. We took those for the shards with the hottest keys. They were not: the hottest key gets 29 writes a second.
The refusals came from [the limit on a leader's backlog](admission.md), on leaders that had run out of processor. Their samples show why they did not recover.

| cores of a leader | network | loop | readers and timers | log |
| --- | --- | --- | --- | --- |
| The median leader at the peak | 0.33 | 0.14 | 0.13 | 0.06 |
| Shard 42, a few seconds before | 0.35 | 0.17 | 0.13 | 0.06 |
| Shard 42, with a backlog of 716, its host taking 0.2 to 0.3 | 0.20 | 0.41 | 0.25 | 0.06 |

**A backlog made a write dearer.** Every leader's store counted as [cold](no-disk-on-the-loop.md), on a disk that syncs in 0.2 ms. So each miss of the block cache woke a reader and then the loop, and ran the row twice, also where the page cache had the block.
One task of 10 ms also ended the [lending of the loop](cost-of-a-write.md#who-runs-the-shards-work) for a second, and a shared host causes those all the time.

## The choice

| option | verdict |
| --- | --- |
| A cheaper trip to the readers | [Tried before](gathering-requests.md#what-was-kept), for 2 to 4%. The two wake-ups stay |
| Cold only once waits fill a share of the time | A disk of 10 ms would then hold every request now and then |
| **That, for a disk that has answered one of its last eight reads within 0.5 ms** | Chosen. The others of the eight have probably waited for a processor. One read of 20 ms still makes the store cold at once |

At first a read counted for at most 0.5 ms of that share. A disk that is quick only now and then could so have filled the loop, and the rest now counts too.

Loops may now borrow two thirds of a thread's time in place of one, and only what a task takes beyond 10 ms counts as a stall.

## Measured

Two shards of three replicas, each shard on two cores of a busy virtual machine, with TLS and a relay that adds 3 ms. Each had 6 million rows in nodes of 900 MB, and 30% of its files was dropped from the page cache every second.
The load was `bench traffic --cross-shard 0.05`. One shard ran the old build and the other the new, at the same time. With the same build they agreed within 5%, and their threads' times were those of the real leaders.

| a leader's µs for an operation | before | now |
| --- | --- | --- |
| 912 operations a second | 568, 590, 585 | 501, 498, 500 |
| switches of thread | 3.6 to 3.8 | 2.6 to 2.8 |
| 2,736 a second | 318, 341 | 263, 295 |

Switched on in turn, the rule for the disk took 541 to 482, and the lending then to 450. Those two are single windows of 5 s.

With the shards' builds and cores swapped, and 1,000 connections, it was 617 against 542. The rule for long reads came after the table, and gave 587 against 510.

## On a starved machine it gains nothing that shows

A real-time process took 3 ms in every 5 of a shard's two cores, for 7 s. The loop's reads then took a fifth to a third of its time, and the store turned cold again. An operation took 400 to 500 µs with any build.

| build | writes over 300 ms, in each such spell |
| --- | --- |
| before | 1,904, 224, 206; 68, 378, 144; 4, 58, 1,885, 1,298, 1,935; and on both shards 2,555, 146, 5, 1,231, 103, 155, 530, 0 |
| now | 3,841, 1,889, 6 |
| and other threads' reads count for at most 0.5 ms | 411, 2,005, 790, 795, 322; 2,311, 433, 1,681, 1,986, 579 |
| and the last 32 reads are remembered, so that the store stays warm | 2, 1,247, 2,906 |

The spread hides any difference. The new builds look worse, but most had been restarted later, and were still compiling. A loop that is short of time does have reason to overlap its reads, so neither variant was kept.
The first is in "Keep no store cold for its readers' waits for a processor".
