# Each branch pays for itself

**The problem.** The mirror and all branches' trees are written in one batch on the shard's loop. One generated column of 12 ms a row, on a table of 20 rows that production updated 200 times a second,
made another branch's write take 11 s. Nothing named the culprit, and dropping it waited behind its backlog for 18 s to over a minute.

## Where the cost is found

| Option | Verdict |
| --- | --- |
| Refuse costly DDL | Cost depends on the rows, and on production's rate |
| Meter the loop, and hold the branch afterwards | Too late: one `UPDATE` of 5,000 such rows is logged by then, and holds all three replicas for two minutes |
| Give up inside the batch | A batch cannot take back one tree's writes, and replicas differ in which trees they have built |
| A thread and a log position for each branch | Branches share trees, and a tree is written in its source's batch |
| Compute the branch's expressions on the feeder's thread first, and stop at its balance | Chosen. No replica ever does unpaid work, so a drop has no backlog to wait behind. The leader computes those expressions twice |

The verdict is a logged command, which reuses the hold of a pause; readmission reuses the rebuild of a resume. Cost is counted, not timed, so a slow machine sheds nothing sooner.
The leader's clock only refills the budget and spaces the retries.

A shed branch is still priced for the trees that it lost, so it is readmitted when it could pay, and no build is wasted on finding that out. A new leader knows none of this, and tries after a second.

The budget has a part that grows with the mirror's own work. Without it, any bulk load in production would shed every branch that has one index.

The random stories found one consequence. A branch that is shed when a merge comes that it cannot follow stays at its earlier P, where the manual promised the position just before that merge.
The mirror could keep that promise only by waiting for the costly build, or with a second freeze to build from. So the manual changed. The stories' model cannot tell that P, so they let branches catch up before a merge, and `CostlyBranchTest` has the case.

## What else a branch could do to the loop

- **A small table was built on the loop**, a row at a time. Its rows are now tried first, and costly ones go through files.
- **A commit of own rows** computed all their index entries in one entry. Their steps now count towards staging, and size the slices of the drain. A new leader has not seen them, and drains in slices of the usual size.
- **Own rows one after another** kept the loop busy in turns that nothing can interrupt. Such a branch now rests. Computing rows off the loop would be kinder to it, but every replica would still compute the entries on its own.

## A wrong guess: a step is a nanosecond

A branch with `regexp_replace` stayed within its budget and gave its neighbour a lag of 5 s in a run of 5 s. Timing 40 expressions on a busy machine gave:

| Work | ns a step |
| --- | --- |
| Most functions of text, bytes and numbers | 0.3 to 5 |
| Patterns | 5 to 20 |
| Logarithms and powers | 6 to 50 |
| Parsing and changing jsonb | 13 to 150 |

What `Steps` counts is part of the stored format, so the price is weighted beside it: 2 ns a step, or 20 for a tree with slow work. jsonb may still be priced several times too low.

## What a neighbour sees

One shard of one replica on busy cores, one run of 11 s each. The neighbour reads and writes one key 50 times a second, timed from when each was due. Dropping the costly branch took 0.4 to 0.5 s in every case, as for an idle one.

| The other branch has | Longest lag, ms | p99 of reads, ms | p99 of writes, ms |
| --- | --- | --- | --- |
| No edit, before and after the rest | 93, 78 | 6.9, 4.9 | 10.7, 6.9 |
| That generated column | 154 | 8.1 | 13.0 |
| 60 indexes under 5,000 updated rows a second | 146 | 8.7 | 14.1 |
| 60 indexes, and updates its whole table without pause | 117 | 15.2 | 17.1 |
| A costly index, and inserts without pause | 209 | 84 | 84 |

Lag stays far below a second. The aim of a p99 within twice is about met for the feed, and missed for own writes. The last row probably shows the rows that are allowed before the first rest, in a short run; a longer one was not made.

## What a second reading found

These come from reading the code. None was timed.

- **Production paid for the pricing of own rows.** Each write computed the entries of its text-expression indexes again, for the old row and the new. Only branches do so now, and production's commits are sized as in 0.3.0.
- **A bulk load goes around that pricing.** `Load` sizes its pieces by trees and bytes, and makes their entries off the loop. Whether their drain can then stall a neighbour was not tried.
- **The stories were narrowed after a failure.** The earlier, exact P is right, but letting branches catch up first leaves merges and reverts beside a shed branch untested. The model should keep production's rows by position, and judge each shard at the P that it reports.
- `LongKeys` keeps its reflection. In RocksDB 11.8.1 the constructors of the options and of their builder are private, and the setters by name are protected.

## What a tester found

This was model-run, and not by the author.

**Positions and rows held.** [A script](../regressions/branches/shed-branch-stands-at-its-position.py) records each commit's position, and compares a branch's rows, also by an index, with the record at the P that it reports.
On two shards of three replicas, the branch was shed before each of 14 steps: DDL, a reset, a pause, a drop, merges with rebases or reverts, lost leaders and others. All 92 comparisons held, 64 of them on a shard that stood behind.
That run broke after its last step, a restart of all branch nodes, as the tester changed the checkout under its command line. That step then passed alone.

**The stories shed beside merges again.** Their model keeps production's rows by position. All 62 shedding seeds of a 32-core CI passed, but in only two did a merge stop a branch that was behind. A P that is early but exact passes there; the other seeds still demand the latest.

**[Bulk loads](bugs/bulk-load-under-a-costly-index-stalls-other-branches.md) did stall a neighbour.**

**jsonb.** Processor time divided by price, for six documents of 20 or 2,000 members, in one short run on busy cores:

| Work | Times its price |
| --- | --- |
| Concatenating, deleting a key, stripping nulls | 0.1 to 2.1 |
| Parsing, containment | 0.1 to 4.9 |
| Casting to text | 2.4 to 12. It was priced as fast work, and now costs ten times as much a step |
| Extracting a field | 2.4 to 18, of a price of about 2 µs that does not grow with the document. Left |

**The neighbour again.** One shard of one replica on three cores, one run of 20 s each, with 200 updates a second in production. The neighbour reads and then writes a key 50 times a second, both timed from when the read was due. Each drop took 0.4 to 0.6 s.

| The other branch has | Longest lag, ms | p99 of reads, ms | p99 of writes, ms |
| --- | --- | --- | --- |
| No edit, two runs | 75, 74 | 11.0, 6.0 | 19.2, 12.7 |
| An index that hashes 6 MB a row, and is shed | 171 | 10.0 | 20.5 |
| One that hashes 36 KB, and is shed | 62 | 7.8 | 15.3 |
| One that parses 100 numbers as jsonb, and is fed | 64 | 6.7 | 14.0 |
| Own inserts that hash 6 MB each | 90 | 38 | 52 |
| Own inserts that hash 360 KB each, which earns no rest | 95 | 83 | 93 |
| The bulk load above, after its fix, as the first case on new nodes | 292 | 1,143 | 1,153 |

So lag meets its target, and so does the p99 beside a costly feed. Beside own writes it is missed. The earlier guess, that only the rows before the first rest cause that, was incomplete: rows just under 5 ms are free, however many come.
Charging a branch's share of the loop, and not single rows, would cover them. The bulk load's remaining 1.2 s was not traced.

From reading only: a drain sizes its slices by the average row, so a run of costly rows among millions of cheap ones can still hold the loop.
