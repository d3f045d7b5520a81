# Migrations other than the standard one

## The question

The aim was a cycle 2.5 times as quick as in 0.5.0 on any table. **It is not met: 1.1 to 1.4 times, in the medians.**

## Method

`scripts/migration-speed` ran three times for each version, in turn, on a quiet EPYC virtual machine. Each migration had a cluster of its own on five cores, with two shards, one replica and 3 million rows, or 600,000 of 1 KB.
All six ran at once on one disk. Nodes were 8 s old, and took 300 updates a second. Every table had all its rows afterwards, with the right generated values. A branch took 1.4 to 2.3 s in all runs.

| seconds | alter, 0.5.0 | alter | merge, 0.5.0 | merge |
| --- | --- | --- | --- | --- |
| Seven mixed statements on 16 columns | 16.1, 10.6, 11.7 | 10.1, 7.8, 9.6 | 8.5, 8.7, 8.3 | **8.6, 9.0, 9.3** |
| A new primary key | 12.2, 8.0, 8.9 | 7.9, 7.2, 9.1 | 7.0, 5.5, 5.4 | 4.7, 6.8, 5.9 |
| Five indexes | 20.5, 15.2, 16.8 | 14.4, 14.7, 14.4 | 7.2, 7.1, 7.4 | 7.2, 6.6, 7.6 |
| Rows of 1 KB | 12.2, 8.8, 10.4 | 6.1, 5.9, 5.0 | 6.3, 5.2, 4.8 | **5.6, 6.3, 6.4** |
| `jsonb`, with two expression indexes | 29.2, 24.0, 25.0 | 16.7, 16.3, 17.9 | 9.2, 8.5, 8.2 | 7.5, 7.0, 7.2 |
| `bigint` to `int` | 9.9, 6.7, 6.7 | 4.2, 3.6, 4.3 | 4.6, 3.6, 3.6 | 2.8, 2.7, 3.1 |

The mirror now builds a merge's table while production does, here on the same cores. That may be why two merges are slower, and was not separated. Production's own processor time for the narrowing fell from 6.0 to 3.0 s.

## What stands in the way

- **Warm profiles are flat.** The mixed change takes 1.6 µs a row before its sorts are merged, and `jsonb` 2 to 3. Expressions are 6% of the one and 24% of the other. Packing is 13 to 16% and sorting about a fifth.
- **Compiling is a fixed cost of each new change.** Rehearsing another shape does not help: the mixed change's first 300,000 rows took 1.96 processor-seconds after a standard build, and 1.90 after the `jsonb` one too, against 0.5 when warm.
- **An alter took up to twice the processor time of the same merge,** on a branch node that had just started and copied. That was not traced. For `jsonb` it also scans once to try the rows, and again to copy them.

## Small steps that were tried

Variants of the standard build ran at once on one core, where equal code agreed within 1%.

| change | processor time |
| --- | --- |
| Huge pages for the worker's heap | 2 to 3% less. Kept, from a worker of 512 MB |
| A branch for NULL where generated code skips a field, with the library's copy from 17 bytes | 2% less with AVX-512, and none without. Not kept |
| One hash for an index's equal values in the read-back; shared lengths with no loop; a tag read from its block | None |
| More inlining; less unrolling | None |

## The merge's start

A request asked all shards six times in a row, and its head start twice more, before it could begin. The request now plans beside its review, which makes three rounds, and the head start does not ask the branch cluster.
That was not timed by itself. On twelve shards the head start still began 0.8 s after the request was recorded, which is not traced. The swap took 0.26 s from its command to its record there.
Of the 1.2 s at full size, 0.33 passed before the command, while `bench` opened the transaction that it keeps across the swap.
