# Simulating the real classes

## The problem

The bugs that matter here need two or three faults within milliseconds of each other. A test of real processes gets a few faults
a second, and cannot repeat one that failed.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| How blocking code waits | The JDK's internal continuations, on the run's one thread | A thread for each task with a baton: two context switches a wait, and a crash has to unwind every stack through `finally` blocks that a real crash never runs. The price is one `--add-opens` |
| The store | RocksDB itself, on a memory file system | An in-memory copy of the store's contract: far cheaper, but the builder, freezes and checkpoints would not have been the real ones |
| The client | SQL text into a gateway's session | Hand-built plans, which would skip the replanning at a swap |

A Raft seed costs about 25 ms of processor time. A cluster seed costs about 3.5 s, spread thinly over planning, encoding and RocksDB.

## A dozen busy cores of 32

2,048 cluster seeds took 14 minutes in one JVM. Samples of 16 worker threads' states showed two limits, one behind the other:

| | workers that wait for a flush or a lock | for the process's memory map |
| --- | --- | --- |
| One JVM | 6.2 of 16, behind RocksDB's one flush thread | 1.4 |
| With 16 flush threads | 2.9 of 16 | 3.8 |
| A JVM for every four workers | 0.5 of 4 | under 0.1 |

That is why more flush threads alone had not helped. Both limits are per process, so the seeds now go to several JVMs. On 16 cores
that other work shared, 384 seeds took 154 s in four JVMs and 203 s in one, one run each. Each JVM compiles for itself, which weighs
less in a longer run. We first set each one's `ActiveProcessorCount`, and the fingerprint changed: the shard's scan queue
reads that count, so a failed seed might not have replayed.

## What broke replay

The first cluster runs did not repeat. Comparing two traces led to RocksDB both times: a background compaction changed how many
files a checkpoint had, and so how many messages copied it; and the size estimate of a write buffer is random, which moved the
builder's ranges. Simulated storage now compacts only when told and counts sizes exactly. One seed in 50 runs twice to keep it so.

## Passing proved little

Planted bugs showed what the faults never reached. At first the Raft simulation missed 4 of 17, and the cluster's 3 of 11.

| missed | what it took |
| --- | --- |
| A restarted replica trusts its term; a leader confirms itself | A fault that keeps a deposed leader paused beside a voter whose disk is rolled back, and a direct check of the term |
| An earlier term commits by count | Cutting off each new leader within 20 ms, several times running |
| A connection's later commit precedes a cut's marker | Delaying the catalog's messages to one shard, under a burst of writes |
| A write waits for a dead catalog | Counting `40001` as a failure when production is spared, and more faults while shards are armed |
| A gap in the feed goes unnoticed | Nothing: a second check covers the one that was removed. Another feed bug took its place |
| A restarted replica votes twice in one term | A scenario of its own. The first vote must be overtaken by messages of the voter's next life, and all within one election timeout; the simulated network had kept their order. The first version still missed it, because the winner's heartbeat stopped its rival |

One planted bug was "caught" by a check that had nothing to do with it, and the same check later failed on unplanted code. Read
why a seed failed, not only that it did.

## Bugs found

| where | bug |
| --- | --- |
| Raft | Two deadlocks, a false alarm and a misread gap, all in recovery: see [the restart gate](restart-gate.md) |
| Catalog | A deposed leader, still waiting on a branch that its successor had since dropped, logged an error and promised to retry. Harmless |
