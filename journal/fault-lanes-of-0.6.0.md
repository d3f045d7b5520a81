# Every kind of fault lane, on 0.6.0

This release changed elections, the first copy, reads, the builder and what a branch stores. Only the lane `seeds` had run on it, so we ran each [kind of lane](../docs/guarantees.md#the-workload), with the rules on time switched on.

**Under 255 faults, none of 1,539,295 acknowledged writes was lost, and no row or answer was wrong. Six runs of twelve broke a rule.** Twenty lost production leaders held a write for at most 549 ms, against a goal of 1 s.

## The runs

Each was `scripts/faults FOLDER` with these arguments, on 8 cores of its own, or 16 for `peak`. The virtual machine's other cores were full, and the disks were in memory.

| Arguments | Code | Shards | Faults played; distinct ones in its list | Acknowledged | Slowest with no fault in production, ms | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| `uneven --seed 601 --minutes 9` | 667287ec | 1 | 29; 49 | 101,948 | 112 | |
| `uneven --seed 601 --count 58 --part 2/2 --minutes 4` | 87d038f6 | 1 | The next 12 | 50,925 | 58 | |
| `everyday --seed 602 --minutes 9` | 667287ec | 2 | 23; 53 | 74,765 | 152 | `RESTART_IS_BRIEF` |
| `large --seed 603 --minutes 8` | 667287ec | 1 | 15; 103 | 99,279 | 90 | |
| `plain,seeds --lane 1 --seed 604 --only '.*narrow links' --count 20 --minutes 9` | 667287ec | 2 | 4, and one missed; 45 | 124,279 | 107 | |
| `plain,bulk --lane 1 --seed 605 --minutes 9` | 667287ec | 3 | 15; 34 | 37,596 | 276 | **`RECOVERS`**, `LEFTOVERS_REMOVED` |
| `bulk --seed 609 --minutes 8` | 87d038f6 | 2 | 30; 34 | 59,824 | 337 | `NO_WRITE_BLOCKED`, once |
| `peak --seed 606 --minutes 7` | 1b34c59e | 2 | 29; 345 | 650,224 | 130 | `RESTART_IS_BRIEF`, 4 times |
| `reverts --seed 607 --minutes 10` | 1b34c59e | 2 | 15; 21 | 78,954 | 352 | `NO_WRITE_BLOCKED`, 3 times; `RESTART_IS_BRIEF` |
| `--lane 0 --seed 608 --minutes 13`, which is `plain` | 1b34c59e | 2 | 44; 345 | 130,460 | 159 | |
| `--lane 3 --seed 608 --minutes 9`, which is `tls` | 1b34c59e | 2 | 36; 345 | 110,850 | 107 | `TRAFFIC_ENCRYPTED` |
| `--lane 3 --seed 608 --count 39 --part 13/13` | 87d038f6 | 2 | The next 3 | 20,191 | 75 | |

The runs on 1b34c59e also had b4ae3efd, which ends [a false warning](bugs/rehearsal-logs-a-refused-caller.md) that these logs showed.

**No list was played whole.** `plain`, `tls` and `peak` share theirs, and played 97 distinct faults of its 345. `bulk` played 24 of 34.

We had expected faults whose failpoints were outdated. Every one that they name still exists, and none missed. But no fault was aimed at a copy with two lenders, or one that is overtaken. So `seeds` has 20 new ones, which limit branch nodes to 200 Mbit/s (69ab8fe1).
They take over a minute each, and only five were drawn. One missed, since its lenders' files [never met](#a-first-branch-waits-for-a-table-that-it-never-reads). In another copy the mixed files failed their check, and the table came from one lender, as designed.

## A verification that did not end

In `bulk` on three shards, one `branch verify` had not returned after four minutes. The workload gave up there and left its branches, which broke the rule on leftovers too. So that run merged nothing.

- The lane gives the branch cluster only idle processors, and it got few: a point read on a branch took up to 4 s, and a pause 16 s.
- In those minutes came 10 faults, three of them a loss of power on everything. The mirror fell off its 2 MB of log 14 times in the run. A shard's verification begins again with each new leader, and waits for a new seed.
- We started the nodes again on the same disks, with no load. The same command took 2 s and found the branch equal.
- On two shards, with another seed, nine verifications took 2 to 50 s.

So we think that it starved, and was not stuck. That is not proven: nothing logs a verification's progress, and a restart would also clear a wait that is only in memory. We did not repeat this run, nor try it on 0.5.0.

## Writes over 300 ms

| Lane | ms | What held it |
| --- | --- | --- |
| `bulk` | 337 | It queued for the hottest row behind four writes, during a merge. No statement on other rows took over 55 ms meanwhile |
| `reverts` | 345 | The leader logged 297 ms of applying the log |
| `reverts` | 341 | It logged 150 ms for a majority's disks and network, and 65 for applying |
| `reverts` | 352 | It logged nothing |

None of those in `reverts` is traced further. They look like [the known stalls beside large commits](waits-on-one-machine.md#what-holds-them-in-reverts), of which 0.5.0 had 42 in a like run, with another seed.

## Encryption

The first `tls` run overheard no packet, since `tcpdump` was not installed, and the checker threw that error away. The report now shows it. With the program, the second run heard 4,854 packets, and none was readable.

## Clean restarts

The goal is 100 ms. `peak` missed it in four restarts of five, with 11 writes of up to 157 ms among 155,000. `everyday` missed it in its one restart, with 2 writes of up to 123 ms. The one restart each of `plain`, `tls` and `large` kept it.

- **The handover was not the cause.** Those that we looked at took 4 to 17 ms. The slow writes came from 0.4 to 13 s later, most while the restarted JVM was starting on the same cores, or a merge was building.
- **Each of the 13 wrote one of the hottest accounts, behind another transaction.** That one wrote two or three accounts, took 68 to 188 ms over all its statements, and ended during the wait.
- The slowest write that touched none of the 50 hottest accounts took 88 ms.

The rule counts waits for row locks, on purpose, so it stays broken. With no fault in production the slowest writes of these lanes took 130 and 152 ms, so they cannot keep 100 ms even without a restart. We changed neither the rule nor the product.

The rolling restart of `reverts` took 57 s beside large commits, and had 47 stalls of over 100 ms. In the longest, of 401 ms, the leader logged 223 ms of applying the log.

## A first branch waits for a table that it never reads

In `seeds`, two first branches with seeds of 330 MB a shard answered after 1.5 and 4.5 s. Three took 16, 17 and 50 s, on the narrow links. They had seeds of 660 to 750 MB, for the same table. Two followed a merge that had changed the primary key. The third followed another merge, and is not traced.

`Export` lets a table's files come later only if the tree has nothing but rows. All other files are in the seed's head, which a branch waits for. The old table that is kept for the revert of a new key also has claims, so it lands there, though the mirror never takes it. By reading, so does a table whose dropped values are still being purged.
On one replica with 116 MB of rows, the head had all of that after a change of key, and under 2 MB after the standard change. An earlier try, sooner after the last branch was dropped, found 56 MB there, which we did not trace.

A second lender sends its own head before any table, so it sends that old table again and is of no help. In two such copies production sent 1.5 and 1.7 times the seed.

No row was wrong. The fix is to export only the trees of the current tables. Backups and restores share that code, and it was too late in the release to change it, so this is a [known issue](../docs/known-issues.md#slow-or-refused-work).
