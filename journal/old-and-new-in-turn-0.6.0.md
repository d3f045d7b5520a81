# 0.6.0 in turn with 0.5.0, the baseline and the peers

**The question.** Each gain of 0.6.0 was timed alone, often with one replica. Is a whole cycle with three replicas on one machine 2.5 times as fast as in 0.5.0, and what do the new features cost?

**It is not.** The standard cycle runs at 0.9 of 0.5.0's speed on 32 cores, and other migrations at 0.9 to 1.15 on six. Transfers gained 5 to 20%. Sorted and small `COPY`s lost.

Four sets of runs each had a fresh virtual machine with 32 EPYC cores, 128 GB and one disk. Old and new took turns, three times. 0.5.0 is `5abb4dd7`, and the baseline `f57480c`.
[The manual](../docs/performance.md) has the commands. Cells list every run in order. Up to 0.5.0 the alter also wrote every row.
The standard table and the migrations' shapes are those that the code was profiled on. Most sizes are new.

## The standard cycle, at `1b34c59e`

That commit has the last change to how a merge is built and paced. No request failed and no row was wrong. The host held up the first runs of the baseline and 0.5.0 by 256 processor-seconds together, and the third round of 0.6.0 by 63. Other rounds lost under 20.

| 10 million rows, 32 cores | 0.6.0 | 0.5.0 | baseline |
| --- | --- | --- | --- |
| branch, s | 1.80, 2.37, 1.96 | 2.85, 3.02, 2.75 | 7.16, 3.55, 3.34 |
| alter | 2.68, 1.58, 2.47 | 3.09, 2.39, 2.20 | 13.77, 10.53, 9.72 |
| merge | **7.02, 6.72, 7.61** | 5.97, 5.07, 4.93 | 11.09, 8.48, 8.18 |
| swap | 0.23, 0.22, 0.20 | 0.22, 0.22, 0.21 | 0.26, 0.20, 0.21 |
| the cycle | 11.7, 10.9, 12.2 | 12.1, 10.7, 10.1 | 32.3, 22.8, 21.5 |
| settled | 39.4, 36.3, 36.4 | 38.4, 37.4, 37.4 | |
| write p99 when idle, ms | 3.9, 3.2, 3.7 | 4.5, 3.5, 3.6 | 4.6, 4.7, 3.3 |
| in the branch | 14.3, 12.0, 11.6 | 12.7, 10.5, 9.9 | 12.9, 11.3, 11.2 |
| in the alter | 8.2, 8.8, 9.5 | 11.6, 9.6, 8.6 | 13.5, 10.3, 10.1 |
| in the merge | 12.5, 10.4, 12.0 | 13.6, 10.9, 12.7 | 55.0, 69.6, 28.2 |
| in the swap | 18.7, 18.0, 15.6 | 22.9, 18.9, 18.6 | 22.1, 15.6, 18.7 |
| slowest write in any phase | 47, 25, 24 | 40, 26, 24 | 151, 189, 71 |

| 1 million rows, all three at once on 8 cores each | 0.6.0 | 0.5.0 | baseline |
| --- | --- | --- | --- |
| branch, s | 2.4, 1.4, 1.5 | 4.6, 1.7, 3.1 | 4.7, 3.4, 3.3 |
| alter | 10.4, 3.1, 3.7 | 9.6, 4.4, 9.6 | 11.3, 10.3, 11.7 |
| merge | **8.7, 7.6, 8.2** | 7.7, 5.1, 7.2 | 8.5, 7.1, 8.1 |
| the cycle | 21.9, 12.4, 13.9 | 22.4, 11.5, 20.3 | 25.0, 21.1, 23.6 |
| settled | 33.5, 30.4, 30.5 | 41.5, 33.4, 38.5 | |
| write p99 when idle, ms | 5.5, 6.1, 7.4 | 7.7, 5.2, 7.1 | 7.7, 6.3, 13.1 |
| in the merge | **30, 30, 39** | 29, 19, 20 | 62, 52, 42 |
| slowest write in any phase | 77, 62, 132 | 71, 50, 71 | 152, 118, 125 |

**What stands in the way.** The merge is three fifths of the cycle, and 2 s slower. The mirror now builds the merge's table while production does, so one machine does six builds where it did three. That is the likely cause, and no run separated it.
A tenth of the rows on a quarter of the cores merges no sooner, so much of a merge is a fixed cost: [compiling](other-migrations.md#what-stands-in-the-way), in nodes that are under a minute old.

## The peers

PostgreSQL 15 with pg_repack 1.4.8 ran after each large cycle of 0.6.0. Its small runs and MySQL's were on 8 cores beside the second set's other work.
Each window of `scripts/postgres-alter` has a second before and after, with the start of pgbench's 64 connections. So its p99s are too high: when idle they were 32, 23 and 16 ms.

| | seconds | write p99, ms | slowest, ms |
| --- | --- | --- | --- |
| `pg_basebackup`, 10 million rows | 3.7, 3.6, 3.6 | 65, 117, 133 | 92, 436, 304 |
| `ALTER` | 17.9, 15.8, 16.0 | 16,988; 14,862; 15,052 | 17,628; 15,494; 15,737 |
| `pg_repack` | 14.0, 14.7, 14.2 | 105, 48, 78 | 192, 143, 201 |
| `ALTER`, 1 million | 2.3, 2.0, 2.1 | 2,082; 1,888; 1,901 | 2,503; 2,135; 2,033 |
| `pg_repack` | 2.0, 1.7, 2.1 | 28, 33, 33 | 88, 62, 66 |
| `pt-online-schema-change`, 1 million | 26, 23, 22 | 96, 76, 77 | 1,016 in each, with a transaction open |

## Other migrations, at `667287ec`

Two shards of three replicas on six cores each, five migrations at once. The host held up no run by 2 s. Each cell is branch + alter + merge, in seconds.

| | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| `mixed`, 2 million | 2.9+24.3+19.9; 2.3+23.5+20.9; 2.6+29.1+16.9 | 2.6+24.1+19.4; 2.5+20.1+15.5; 2.5+23.9+15.3 |
| `rekey` | 2.7+22.2+10.1; 2.5+15.3+22.3; 2.9+22.3+9.6 | 2.6+17.8+15.2; 2.6+28.5+10.4; 2.4+19.1+13.8 |
| `five` | 2.6+31.1+15.0; 2.8+28.5+15.2; 2.2+36.1+11.2 | 2.4+18.9+21.0; 2.9+31.3+12.5; 3.0+30.7+12.6 |
| `wide` | 3.1+25.9+14.0; 2.3+17.1+17.0; 2.7+17.2+16.0 | 2.7+13.2+24.4; 2.5+24.0+12.1; 2.5+21.6+11.2 |
| `jsonb` | 2.6+41.9+12.3; 2.5+36.5+14.2; 3.0+37.7+14.6 | 2.3+48.6+20.6; 2.4+38.3+18.9; 2.3+35.9+19.6 |
| `mixed`, 200,000 | 1.9+6.5+8.6; 1.9+5.8+8.6; 2.2+6.3+8.9 | 2.4+7.3+7.8; 2.4+8.3+7.5; 2.3+7.4+8.0 |
| `rekey` | 2.0+6.3+6.7; 1.9+5.9+6.9; 1.9+5.9+7.3 | 2.7+5.9+7.3; 2.5+7.3+6.9; 2.7+6.4+7.6 |
| `five` | 2.2+7.5+7.4; 1.8+7.6+7.8; 2.1+6.6+9.1 | 2.5+6.9+7.8; 2.1+8.3+7.4; 2.2+7.5+7.4 |
| `wide` | 2.3+4.5+6.4; 2.4+4.8+6.1; 1.9+4.2+6.6 | 2.7+6.3+5.4; 2.3+5.7+5.7; 2.4+5.4+6.0 |
| `jsonb` | 2.4+11.3+7.7; 1.9+12.6+6.9; 2.2+11.7+7.3 | 2.5+15.6+6.3; 2.2+14.4+6.6; 2.3+13.7+8.2 |

The mixed merge is still slower than in 0.5.0, and by medians so is that of 1 KB rows. The gain that [one replica](other-migrations.md) showed in the alter is gone at this size.
The machine used 25 of those 30 cores on average, with starts and stops. In the large mixed change the branch nodes used 65 to 75 processor-seconds for the alter (57 to 69 in 0.5.0), and production 46 to 59 for the merge (49 to 63).
With a tenth of the rows that merge still used 24 to 25. So about half is a fixed cost of nodes that have just started, with their rehearsals. No small fix was in sight, and none was tried.

## Transfers, at `1b34c59e`

Each version on 12 cores and PostgreSQL on 8, all at once. The sums were right. Each cell has transfers a second, and then p99s in ms.

| | 0.6.0 | 0.5.0 | PostgreSQL |
| --- | --- | --- | --- |
| one client | 235, 271, 225; 9, 7, 10 | 188, 225, 194; 10, 9, 11 | 379, 432, 342; 8, 7, 8 |
| 64 clients | 3673, 3848, 3643; 38, 37, 34 | 3152, 3514, 3528; 35, 36, 33 | 8579, 9186, 8574; 17, 16, 21 |
| Zipf | 1772, 1821, 1830; 21, 20, 20 | 1580, 1684, 1569; 24, 21, 25 | 1641, 1407, 1702; 90, 103, 90 |
| hot row last | 1383, 1525, 1368; 20, 18, 18 | 1253, 1356, 1184; 21, 18, 23 | 499, 269, 486; 167, 263, 150 |
| hot row first | 641, 672, 622; 39, 33, 42 | 538, 656, 566; 38, 36, 43 | 491, 631, 562; 160, 104, 126 |

Sharing the disk was a mistake for the peer: PostgreSQL had half of [its rates alone](figures-before-0.6.0.md#transfers). Our lead on Zipf keys and on the hot row first should not be trusted.

## Features, on the code of `667287ec`

Four lanes of 8 cores ran at once, and the two versions had different neighbours.

| `COPY`, thousand rows/s | 0.6.0 | PostgreSQL beside it | 0.5.0 | PostgreSQL beside it |
| --- | --- | --- | --- | --- |
| 1.2 million, shuffled | 82, 76, 87 | 108, 102, 108 | 67, 79, 86 | 86, 100, 126 |
| 1.5 million, sorted | **114, 110, 109** | 214, 205, 220 | 114, 131, 131 | 193, 244, 209 |
| 30,000, shuffled | **39, 43, 55** | 70, 111, 97 | 60, 52, 76 | 62, 139, 134 |
| 120,000 of 1 KB | 28, 28, 28 | 39, 63, 66 | 24, 31, 30 | 54, 59, 61 |

| what | runs |
| --- | --- |
| Import, thousand rows copied a second; PostgreSQL's subscriber | 191, 203, 186; 410, 457, 446 |
| thousand changes applied; the subscriber | 52, 60, 59; 66, 64, 65 |
| 25 branches: MB with one; once all rewrite | 182, 181, 181; 183, 182, 182 |
| changed rows a second after the merge | 52,655; 54,390; 52,161 |
| lag p99 in the merge; in the worst phase, ms | 101, 79, 111; 121, 130, 165 |
| slowest later branch, ms; the cycle, s; slowest write, ms | 171, 172, 190; 12.4, 10.4, 10.5; 59, 85, 63 |
| Masks, two turns a run: lag p50, clear; masked, ms | 51.5, 49.6, 52.0, 50.3, 50.9, 50.1; 53.7, 54.2, 53.3, 53.4, 53.5, 54.2 |
| lag p99 | 62, 70, 61, 59, 69, 59; 66, 66, 66, 64, 68, 62 |
| a scan of 16 digits | 79, 78, 80, 64, 88, 63; 951, 923, 892, 953, 920, 1020 |
| a masked scan of an email | 260, 293, 249, 266, 266, 260 |
| 100 seed rows, slowest write before; in the merge; in the revert, ms | 17, 15, 15; 37, 19, 18; 19, 10, 11 |
| 10,000 seed rows | 9, 11, 12; 61, 68, 75; 112, 105, 107 |

| 0.5.0's reads, a second | 0.5.0 | PostgreSQL |
| --- | --- | --- |
| `short-reads`: by key | 21926, 30063, 25344 | 64125, 71169, 74182 |
| range | 5089, 7433, 5498 | 64692, 68156, 68136 |
| by index | 3143, 3548, 3397 | 64077, 55216, 43859 |
| join | 3675, 4176, 3655 | 64910, 79071, 70555 |
| mix | 5585, 8094, 7042 | 56017, 64751, 77219 |
| `query-speed`, 8 clients: point | 5684, 5622, 6265 | 40584, 39073, 35609 |
| subquery | 1670, 2194, 1999 | 19932, 22766, 27877 |
| scan | 17, 21, 22 | 62, 76, 65 |

## What failed

**Only the end of each run's output was kept, and progress lines pushed results out of it.** That lost 0.6.0's reads, the masks' short reads, all of `scripts/feature-costs`, and the backfills' times.
A backfill of 1.5 million rows on two shards, by its place in the script the one from another table, was stopped at a quarter in all three runs. Its progress showed 4,500 to 10,600 rows a second.

**The set that was to repeat them, at `87d038f6`, is void.** Its host held up each run of 150 s by 1,500 to 2,300 processor-seconds. No cycle of 5 million rows on 8 cores ended in that time, in either version, and nor did the masks, the backfill command or the overlap.
The mix of short reads gave 117, 3,668 and 6,080 a second, against 69, 92 and 582 for 0.5.0, and 0 to 63,266 for PostgreSQL. A backfill of 300,000 rows as an edit took 12.8, 20.5 and 20.8 s, and on PostgreSQL 6.4, 2.8 and 3.7.
`diff` took 2.1, 1.5 and 1.2 s with almost no statements, and 1.4, 2.3 and 1.5 with 100 that it would break. With 10,000 it took 2.6 s and left none unchecked, in the one run that came so far.

## Reads, overlaps, reviews and lag, at `d06bc9c8`

A fifth, short set had 0.6.0 alone, in four lanes of 8 cores. The host held up its runs by 13, 2 and 1 processor-seconds. The first was stopped before its mix. Backfills and scans still have **no figure on the release's code**.

| what | runs | PostgreSQL |
| --- | --- | --- |
| reads a second by key | 28468, 24445, 25372 | 56366, 72648, 69917 |
| range | 16499, 17566, 16499 | 62170, 62173, 60355 |
| by index | 15368, 11050, 13582 | 72438, 78927, 79385 |
| join | 13473, 12269, 14551 | 108925, 87428, 88905 |
| mix | 21874, 19481 | 90428, 104152 |
| a plain branch's lag from updating 100,000 rows, twice a run, s: alone | 1.12, 0.51, 0.79, 0.83, 1.19, 0.89 | |
| beside 25 rewrites | **1.68, 1.88, 1.87, 1.73, 1.88, 1.52** | |
| `diff`, s, with no statements; 100; 10,000, none of them unchecked | 0.49, 0.50, 0.43; 0.72, 0.61, 0.62; 1.92, 2.26, 1.92 | |
| updates a second on 50,000 rows, four turns of 2 s a run: the statement sets the filled column | 7814, 7707, 9981, 8953; 7384, 7823, 9432, 8397; 7566, 8404, 9791, 8609 | |
| the overlap computes it, and translates a name | 8909, 9205, 10678, 9933; 8649, 9288, 11071, 10111; 8912, 10984, 9569, 9699 | |

The overlap was the quicker in 11 of 12 turns. It always ran second, on nodes that were still warming, so this shows only that its cost is small. The lag is twice that with no other branch, where the goal is 1.5 times. Its cause was not traced.
