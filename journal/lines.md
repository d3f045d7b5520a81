# Large files on lines of their own

## The problem

[At full size](full-size-after-the-first-changes.md) a cold receiver took 80 to 90 MB/s, and a warm one 230 to 245. TLS was already BoringSSL's. What ran uncompiled was the Java around it:
each record of 16 KB went through Netty's pipeline and allocator, each frame was gathered and copied to the heap, and each piece changed threads four times.

## What changed

A file of over 4 MB comes on a connection of its own, which one thread reads, decrypts into one buffer, checks and writes. The lender sees an ordinary caller, so no message is new.
[The worker did that](copies.md) for large snapshots, with the JDK's TLS. That way is deleted: seeds and snapshots of every priority now come on lines in the node, and pay the budget for each piece.

Our first guess had been to warm that code up. A line runs so little Java that it needs no warm-up.

## The first answer

At full size a small table first answered after 9.1 s. The logs and samples split that roughly so, each step waiting for the slowest of 48 shards:

| Seconds | For what |
| --- | --- |
| 2.6 | The checkpoint: 0.9 in the median |
| 1.3 | Copying and adopting the head |
| 2.8 | The cut, the feed's way to it, and opening the branch: about eight rounds to cold machines that the copy fills |
| 0.8 | The branch gateway's first login |
| 1.5 | The query, on cold shards |

- **Most of a checkpoint was its export, and not its flush:** 0.69 s against 0.10 in one trace. That solves [an old riddle](two-slow-first-branches.md#the-small-table). RocksDB's import opens each table with its whole index and filter, so the time grew with the shard, and they went through the lender's cache.
  The export now links the files and writes its manifest itself. Release 0.5.0 reads it.
- **A branch node on a machine of its own rehearses a first branch** when it starts, with 400 rounds of fed writes. From the seed's start to the branch's took 0.67 s in one trace without that, and 0.34 in one with it.
- **A branch gateway runs each kind of statement once** before it listens.
- **A seed of over 1 GB asks for its second lender at once.** It used to learn its pace for a second first.

The catalog now logs the steps of a branch's start.

## Measured

`scripts/first-copy --rows 19000000 --links 100 100 --warm-up 22`, on an EPYC machine of 32 cores that ran nothing else: 1.1 GB, 312 writes/s, TLS, and two cores for each replica. Old and new ran in turn.
In the third pair the host was busy. The links bind here, so processor time says more than the phase's length.

| | Before | With this entry and [the cut](cutting-the-seam.md) |
| --- | --- | --- |
| Branch, s | 11.4, 11.1, 15.6 | 9.1, 9.3, 10.5 |
| Of that, after the last byte | 2.4, 2.0, 3.9 | 0.51, 0.55, 0.64 |
| A small table's first answer, with two commands, s | 2.5, 2.3, 4.5 | 1.8, 2.0, 2.6 |
| The receiver's processor-seconds, with everything | 13.0, 12.3, 24.0 | 8.4, 8.0, 12.9 |
| Of those, its compilers | 3.9, 4.0, 6.6 | 2.7, 2.8, 3.7 |
| MB sent | 1,261, 1,295, 1,282 | 1,343, 1,365, 1,347 |
| Write p99 when idle; in the branch phase, ms | 6.9; 8.6, 6.2; 8.2, 105; 98 | 6.6; 8.1, 7.6; 8.0, 42; 78 |

So writes felt it by 1.23 and 1.05 times, and by 1.87 on the busy host. The time after the last byte is the cut's gain, and the first answer that of the export and the rehearsals. Those two were not timed apart.

On a busy machine, with 2.1 GB, `perf` gave the lines 1.3 processor-seconds a GB, and the check of the blocks, with the import, 0.6. The threads that did both before took 2.7 in another run.
A whole node still takes 5 to 6, with its feed and its compilers. Most of the compiling is the optimizer's, at low priority.

## On twelve shards of full size

One run of `dea2f427`, on machines of two cores. The old figures are of the run on 48 shards, on other hosts.

| Seconds | Before | Now |
| --- | --- | --- |
| From the request until a shard is whole: the median | 29.4 | 14.3 |
| The quickest; the eleventh; the last | | 10.4; 17.9; 26.1 |
| After the last byte: the median; the most | 5 to 7; 19 | 1.1; 2.2 |
| Until the branch is open | about 6.7 | 6.0 |

Every table was mixed. The two cold receivers that we looked at, on sound hosts, reached 240 and 290 MB/s.

**The targets of 16 s for the last shard, 1 s after the last byte and 3 s for a first answer are missed.**

- The last shard's host took 0.4 to 0.9 of its two cores, and it received about 110 MB/s. The compilers still had 0.2 to 0.35 cores there. What they compile was not traced.
- After the last byte, about half goes to the cut and the import, and half to the join.
- Of the 6.0 s, 4.5 waited for the last shard's head. The median checkpoint took 0.9 s, and two took 2.9 and 3.4. Their lenders' hosts took up to half of the machine, and their flushes ran at about the budget's floor of 0.25 cores, beside 0.4 to 0.9 idle.
  A higher floor for that flush, or asking both followers and taking the first checkpoint that comes, would each cost writes something. Neither was tried.
