# Earlier fault runs

[The guarantees](../docs/guarantees.md#results) give the newest run. These came before it, on other code.

## Release 0.2.0

Under 236 faults on `2e1cbbe4`, no write was lost, no row was wrong and every node recovered. **Three rules were broken: two requests got an error
that they should not, 27 writes took over 300 ms, and five of seven clean restarts held a write for over 100 ms.**

| Lane | Shards | Faults | Acknowledged writes | Merges | Rules broken |
| --- | --- | --- | --- | --- | --- |
| `tls` | 2 | 42 | 175,388 | 24 | None |
| `plain`, damaged, old and replaced disks | 2 | 15 | 46,351 | 12 | None |
| `plain`, overloads | 2 | 6 | 12,229 | 2 | None |
| `uneven` | 2 | 32 | 154,976 | 31 | None |
| `large` | 1 | 12 | 157,382 | 14 | None |
| `everyday` | 2 | 43 | 107,243 | 18 | **`ONLY_ALLOWED_ERRORS`**, **`RESTART_IS_BRIEF`** |
| `bulk` | 2 | 54 | 127,371 | 8 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |
| `reverts` | 2 | 20 | 111,646 | 18 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |
| `peak`, at 833 writes/s a shard | 2 | 12 | 486,466 | 4 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |

| Lane | Also made |
| --- | --- |
| `everyday` | 77 merges of side tables, 40 reverts, 12 pauses, 50,189 writes to side tables and 73,831 to the hot row |
| `bulk` | 282 large commits, 2,944 reads of their table, 14,403 sums, 89 schema changes with rows and 81 resets |
| `reverts` | 13 reverts, 10 of them struck; 9 blocked ones; 19,903 writes to the orders; 22 commits of 200,000 rows, 36 large `COPY`s and 3 rolling restarts |

| Longest statement of a write | With no fault in production | Loss of a production leader | Clean restart in production | Longest block that a merge reported |
| --- | --- | --- | --- | --- |
| Goal | 300 ms | 1 s | 100 ms | 300 ms |
| `tls` | 168 ms, of 107,845 | | 74 and 94 ms | 38 ms |
| `plain`, both runs | 91 ms, of 46,226 | | | 19 ms |
| `uneven` | 170 ms, of 108,789 | 374 to 532 ms, 4 times | | 27 ms |
| `large` | 219 ms, of 111,430 | 412 and 445 ms | | 9 ms |
| `everyday` | 235 ms, of 51,924 | 352 and 496 ms | **237 ms** | 33 ms |
| `bulk` | **388 ms**, of 55,333 | 356 to 465 ms, 3 times | **166 ms** | 24 ms |
| `reverts` | **513 ms**, of 69,035 | | **383 ms**, all three in turn | |
| `peak` | **338 ms**, of 257,072 | 375 to 553 ms, 4 times | **135 and 387 ms** | 47 ms |

| Miss | What happened |
| --- | --- |
| **A `COPY` failed with `40001`**, though no merge touched its table | It spanned the swaps of two other tables, and a change of leader. No row was left. Fixed in `16f159ca`. |
| **A `merge apply` was refused**: "the schema of branch ... is being changed" | Another merge's rewrite had just begun to [rebase that branch](../docs/branches.md#when-another-branch-merges). Since `c9244850` the command waits, for up to 12 s. |
| **27 writes took over 300 ms**: 18 in `reverts`, 8 in `bulk` and 1 in `peak` | At those that were looked at, 16 to 62 threads were ready to run on 8 cores. The first two lanes have large commits throughout, and `peak` had 8 of its 16 cores. The cause was not traced further. |
| **Clean restarts held writes for 135 to 387 ms** | The same, with 25 to 53 threads. |

Each lane ran once, with seed 1, alone on a virtual machine of 8 EPYC cores, with its disk images in memory. The median write with no fault took 5 to 12 ms.

```sh
sudo scripts/faults /dev/shm/tls tls --minutes 15   # also everyday and bulk; 14 for reverts, 13 for large, 5 for peak
sudo scripts/faults /dev/shm/uneven plain,uneven --lane 1 --minutes 15
sudo scripts/faults /dev/shm/disks plain --only '(damaged|one bad|replace|old disk|empty disk).*' --minutes 4
sudo scripts/faults /dev/shm/overload plain --only 'overload.*' --count 6
```

`everyday` ran again on `c9244850`, but was stopped after 39 faults, before its final reads, so it is not a pass. No request got a forbidden error, and a clean restart held a write for **134 ms**.

**These runs played only a part of the list of faults**, and none used separate machines. `large` drew no resumed copy. Six more faults played those: four builds and two seeds each kept 97% or more of their bytes, and every rule held.

## While the lane for reverts was tried

Each ran alone on a virtual machine of 8 cores. No rule on data or errors was broken.

| Product | Lane | Faults | Rules broken |
| --- | --- | --- | --- |
| `89755ba2` | `plain`, overloads | 6 | None |
| `89755ba2` | `reverts`, with small `COPY`s | 22 | 2 of 62,536 writes over 300 ms, up to 349. Rolling restarts held one for 124, 176 and 255 ms. |
| `4540f384` | `reverts`, seed 2 | 9 | 7 of 37,499 over 300 ms, up to 440 |
| `1564393a` | `reverts`, seed 3 | 9 | 8 of 34,751 over 300 ms, up to 407. A rolling restart held one for 448 ms. |
| `89755ba2` to `4540f384` | `large`, resumed copies | 9 | `WORK_RESUMES` four times: once [in the product](bugs-found-by-faults.md#in-the-product), and three times [by the checker's fault](bugs-found-by-faults.md#telling-whether-work-resumed) |

The slow writes that were looked at came during a large commit, with 1 to 12% of the cores idle and 18 to 54 threads ready to run. Those of the
rolling restarts that were looked at met no handover.

## 109 faults

Six lanes ran on `26137f56`, and `everyday` again on `9fec602f`, which changes only `branch wait` and `anabranch restart` for a user. Under these 109 faults no write
was lost, no row was wrong and no client got a forbidden error. **Three rules were broken: branch followers fell behind for over four minutes, 8 writes took over 300 ms,
and three of five clean restarts held a write for over 100 ms.**

| Lane | Shards | Faults | Acknowledged writes | Merges | Rules broken |
| --- | --- | --- | --- | --- | --- |
| `everyday`, on `9fec602f` | 2 | 21 | 54,469 | 6 | None |
| `everyday` | 2 | 25 | 61,236 | 9 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |
| `uneven` | 2 | 18 | 87,928 | 14 | None |
| `tls` | 2 | 15 | 63,332 | 7 | None |
| `bulk` | 2 | 22 | 48,609 | 4 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |
| `peak`, at 834 writes/s a shard | 2 | 6 | 247,272 | 2 | **`RESTART_IS_BRIEF`** |
| `large` | 1 | 2 | 89,391 | 8 | **`RECOVERS`**, which ended the lane |

The two `everyday` runs also made 78 merges of side tables, 42 reverts, 14 pauses, 53,863 writes to side tables and 78,083 to the hot row.
`bulk` also made 127 large commits, 1,300 reads of their table, 5,719 sums, 39 schema changes with rows and 42 resets.

| Longest statement of a write | With no fault in production | Loss of a production leader | Clean restart of a production leader | Longest block that a merge reported |
| --- | --- | --- | --- | --- |
| Goal | 300 ms | 1 s | 100 ms | 300 ms |
| `everyday`, on `9fec602f` | 204 ms, of 27,736 | 470 ms | 96 ms | 13 ms |
| `everyday` | **355 ms**, of 32,930 | 381 ms | **102 ms** | 20 ms |
| `uneven` | 226 ms, of 68,823 | 432 ms | | 27 ms |
| `tls` | 154 ms, of 46,947 | | 63 ms | 43 ms |
| `bulk` | **421 ms**, of 24,463 | 438 ms | **175 ms** | 28 ms |
| `peak` | 229 ms, of 163,070 | 407 and 556 ms | **115 ms** | 19 ms |
| `large` | 263 ms, of 21,442 | | | 12 ms |

| Miss | What happened |
| --- | --- |
| **Two branch followers did not catch up in 4 minutes** | A migration of 330 MB came about every 40 s. A follower applies nothing while it waits for a build, and its builds took up to 62 s, against 2 to 15 s on the leader. `status` showed both as down. Branches answered and merges went on. |
| **8 writes took over 300 ms**: 7 in `bulk` and 1 in `everyday` | These lanes ran at a load of about 30 on 8 cores. The cause was not traced. |
| **Clean restarts held writes for 102, 115 and 175 ms** | The same, and `peak` had 8 of its 16 cores. |

Each lane ran once on a commit, with seed 1, alone on a virtual machine of 8 EPYC cores, with its disk images in memory. The median write with no fault took 5 to 13 ms.

**These runs are short.** They played a small part of the list of faults, with no overload and no resumed copy, so `OVERLOAD_REFUSED_CLEARLY` and
`WORK_RESUMES` had nothing to judge. No run used separate machines. The two `everyday` runs played the same faults, so the second does not show that the
first one's misses are fixed.

## While commits were acknowledged at their votes

| Product | Lane | Faults | Rules broken |
| --- | --- | --- | --- |
| `427c7bf` | `plain`, commits and cuts, shared machine | 25 | None |
| `1ce316c` | `everyday` with one gateway, shared machine | 8 | None |
| `b8e3f5b1` | `everyday`, seed 2, shared machine | 6 | `POSITIONS_ORDERED` once |
| `301eb0d5` | `everyday` | 24 | `POSITIONS_ORDERED` 30 times in 57,770 writes. A clean restart held one for 167 ms. |
| `301eb0d5` | `uneven` | 17 | None |

A commit across shards was acknowledged before it had its positions, so one that began later could get a lower one. A live branch could then hold the later
commit without the earlier. The rule is an old one, but only the lane with two gateways broke it. `26137f56` [acknowledges after the positions](one-round-commits.md),
and the same lane then kept the rule.

## 123 faults

Five lanes ran on `7e4d5eb`, and three of them again on `85748a5`, which fixes the worst miss of the first run. Under these 123 faults no write was lost and no
row was wrong. **Two misses remained: early errors on a branch that replaces a lost seed, and clean restarts on a full machine.**

| Commit | Lane | Shards | Faults | Acknowledged writes | Merges | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `85748a5` | `tls` | 2 | 18 | 65,158 | 10 | None |
| `85748a5` | `uneven` | 2 | 25 | 113,658 | 24 | **`ONLY_ALLOWED_ERRORS`**, **`FAILOVER_GIVES_NO_ERROR`** |
| `85748a5` | `large` | 1 | 8 | 77,890 | 10 | None |
| `7e4d5eb` | `tls` | 2 | 18 | 63,435 | 8 | None |
| `7e4d5eb` | `uneven` | 2 | 25 | 109,906 | 26 | **`ONLY_ALLOWED_ERRORS`**, **`FAILOVER_GIVES_NO_ERROR`** |
| `7e4d5eb` | `large` | 1 | 2 | 67,988 | 8 | **`RECOVERS`**, which ended the lane |
| `7e4d5eb` | `bulk` | 2 | 23 | 54,096 | 4 | **`RESTART_IS_BRIEF`** |
| `7e4d5eb` | `peak`, at 829 writes/s a shard | 2 | 4 | 175,675 | 0; 2 cancelled | **`RESTART_IS_BRIEF`** |

`bulk` also made 138 large commits, 1,398 reads of their table, 6,224 sums, 42 schema changes with rows and 45 resets.

| Longest statement of a write | With no fault in production | Loss of a production leader | Clean restart of a production leader | Longest block that a merge reported |
| --- | --- | --- | --- | --- |
| Goal | 300 ms | 1 s | 100 ms | 300 ms |
| `tls`, both runs | 148 ms, of 92,239 | | 71 and 80 ms | 18 ms |
| `uneven`, both runs | 108 ms, of 160,164 | 319 to 499 ms, 6 times | | 17 ms |
| `large`, both runs | 193 ms, of 49,532 | 370 ms | | 8 ms |
| `bulk` | 265 ms, of 25,881 | 450 ms | **229 ms** | 12 ms |
| `peak` | 166 ms, of 99,526 | 371 ms | **209 ms** | |

| Miss | What happened |
| --- | --- |
| **Statements on a branch got `57P03` early**, some after 14 ms and not 20 s: 37 on `85748a5`, 4 on `7e4d5eb` | The only seeded replica had lost its disk, and production had restarted. They came while the shard took a new seed, over 10 s at most. Its own writes were kept. |
| **Clean restarts held writes for 209 and 229 ms** | `peak` had 8 of its 16 cores, and `bulk` ran at a load of about 20 on 8. The cause was not traced. |
| On `7e4d5eb`, two branch replicas did not catch up in 4 minutes | They followed the leader's builds at low priority, and applied nothing meanwhile. A build of 330 MB took them up to 62 s and the leader about 7 s, and a migration came every 30 s. A replica whose builds queue up now hurries, and the same lane passed. |

## While the phases stopped waiting for every replica

The commits are of the product. Runs on a shared machine judge no times.

| Product | Lane | Faults | Rules broken |
| --- | --- | --- | --- |
| `2aa715c`, `25a6aa4` | `plain`, `tls`, `large` | 114 | None |
| `2aa715c` | `bulk`, shared machine | 33 | A `COPY` failed with `40001` when a merge narrowed a key column. The docs did not say so then. |
| `2aa715c` | `bulk` | 55 | 13 of 41,007 writes over 300 ms, up to 451. A clean restart held one for 288 ms. |
| `1f9f7de` | `uneven`, handovers, shared machine | 13 | None |
| `be7dcc9` | `uneven`, swaps without a replica | 20 | 3 of 52,498 writes over 300 ms, up to 533 |
| `be7dcc9` | `bulk` | 32 | 11 of 32,160 over 300 ms, up to 581. Then the lane broke down, by its own mistake. |
| `be7dcc9`, `b7c9b43`, `983dbdc` | `plain`, shared machine | 60 | None |
| `f94724a` | `uneven`, branch builds and slow leaders | 16 | None |
| `b7c9b43` | `bulk` | 27 | 14 of 23,748 over 300 ms, up to 522 |
| `983dbdc` | `uneven`, seeds | 15 | 40 statements on a branch got `57P03` early. Those looked at came while a lost seed was taken again. |

In the `bulk` run of 55 faults, all 13 slow writes overlapped a large commit on another table, which took about 1 s. Small writes had a median
of 25 ms and a p99 of 185 ms during one, and 11 and 72 ms otherwise. The machine's load was about 30 on 8 cores, so this does not tell staging
from a lack of cores.

The three writes of up to 533 ms waited for the hottest row behind a queue of transfers, as six builders started on 8 cores.

The `bulk` lane was wrong three times. It filled a new table by `INSERT ... SELECT`, which its transaction may not do, and no rule looked at the
error. It waited for ever on a branch that a rewrite had held; it now rebases, and accepts the refusal only if such a merge met the branch. And
it narrowed a key column under its `COPY`; it now converts a plain column, and still allows no error.

## 709 faults

On `b9e681f`, under 709 faults, no run lost a write, gave a wrong row or a forbidden error, or had a node that did not come back. **One write
missed the limit of 300 ms, and 17 of 29 clean restarts missed that of 100 ms.**

| Run | Faults | Acknowledged writes | Merges | Rules broken |
| --- | --- | --- | --- | --- |
| `plain` lanes | 400 | 1,051,851 | 266 | None |
| `tls` lane | 100 | 313,239 | 45 | None |
| `large` lane | 100 | 878,034 | 78 | **`RESTART_IS_BRIEF`** |
| `peak` lane | 100 | 2,123,078 | 56 | **`RESTART_IS_BRIEF`** |
| Separate machines | 9 | 1,515,971 | 19 | **`NO_WRITE_BLOCKED`**, **`RESTART_IS_BRIEF`** |

Each was run once, to its final read. The run on separate machines does not look for leftovers.

| Longest statement of a write | With no fault in production | Loss of a production leader | Clean restart of a production replica | Longest block that a merge reported |
| --- | --- | --- | --- | --- |
| Goal | 300 ms | 1 s | 100 ms | 300 ms |
| `plain` and `tls` | 171 ms, of 953,069 | 344 to 466 ms, 10 times | 34 to 68 ms, 4 times | 29 ms |
| `large` | 245 ms, of 740,503 | 331 to 520 ms, 16 times | 79 ms; **112 to 135 ms**, 4 times | 17 ms |
| `peak` | 185 ms, of 819,731 | 357 to 644 ms, 33 times | 66 to 96 ms, 7 times; **103 to 299 ms**, 10 times | 31 ms |
| Separate machines | **316 ms**; 1 over, of 1,284,993 | 465 to 650 ms, 3 times | **154, 198 and 312 ms** | 48 ms |

The histories, the logs and `/proc/stat`, read once a second, show what went with each miss. They do not prove a cause.

| Miss | Where | What happened |
| --- | --- | --- |
| **316 ms** | Separate machines | A transfer waited behind two others for the hottest row, while a merge built on every shard. The busiest production machine used 3 of its 4 cores, and the host took 0.8 of another's. |
| **154, 198 and 312 ms** | Separate machines | 59 writes took 100 ms or more, 40 of them on the two hottest rows. Even with no fault the p99 was 51 ms. The longest came during a merge's build, while the host took 1.4 of the gateways' 8 cores. |
| **103 to 299 ms** | `peak` | 110 writes took 100 ms or more, 72 of them on the two hottest rows. 10 to 12 of the 16 cores were busy. The host took 1 to 1.9 during six of these restarts, and at most 0.3 during the other four. The longest was one of those four, and came during a build. |
| **112 to 135 ms** | `large` | 13 writes, 10 of them on the two hottest rows. These restarts are aimed inside a build or a seed. 6 to 7 of the 8 cores were busy, and the host took at most 0.4. |

All runs used seed 1 and virtual machines with EPYC cores. The long suite shared one machine of 32 cores, up to four lanes at a time, with its disk
images in memory. It played `large` in two parts and one `plain` lane in three, and took 71 minutes.

| Run | Machines | Median write with no fault | Cores that the host took, on average and in the worst second |
| --- | --- | --- | --- |
| `plain`, `tls`, `large` | 8 cores each | 5 to 7 ms | Up to 0.2 and 2.0 |
| `peak` | 16 cores, at 839 writes/s a shard | 7 ms | 0.6 and 3.1 |
| Separate machines | Three of 4 cores for production, three of 2 for the branch cluster and the catalog, and one of 8 for the gateways and the checker | 16 ms | Up to 0.3 and 2.0 |

The separate machines held 4 shards at 782 writes/s each for 8 minutes. The faults were three clean restarts, two partitions, an emptied disk, and
power loss that drops unsynced writes: on a production leader, on all of production, and on the branch cluster with the catalog. Each counted until
2 s after every node was up.

**The times depend on the host.** On quiet hosts, `7117006` missed no limit on time, and its median write in `peak` was 1 ms. Played later, in `peak`
with only clean restarts, its median was 3.7 ms. `b9e681f` has not been run on hosts that quiet.

Some faults cost more than losing a leader does, and have no limit:

| Fault | Longest write |
| --- | --- |
| Power loss on all of production | 14.4 s on separate machines, whose nodes were started after 4 s; 7.2 s in the long suite |
| Old or empty disk, with the other holder cut off for 12 s | 14.1 s |
| Clean restart of everything at once | 11.2 s |
| Overload with 4 MB rows | 7.1 s |
| The only gateway paused or cut off, for up to 6 s | 6.8 s |

## The runs of 0.3.0

Under 101 faults on `4ec638ed`, no write was lost, no row was wrong and every node recovered. **Two rules were broken: 4 writes took over 300 ms, and four of six clean restarts held a write for over 100 ms.**

| Lane | Shards | Faults | Acknowledged writes | Merges | Longest write with no fault in production | Loss of a production leader | Clean restart in production |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Goal | | | | | 300 ms | 1 s | 100 ms |
| `plain` | 2 | 19 | 43,488 | 8 | 95 ms | | |
| `tls` | 2 | 17 | 53,006 | 8 | 98 ms | | |
| `uneven` | 1 | 13 | 47,139 | 13 | 83 ms | | |
| `large` | 1 | 4 | 50,988 | 4 | 120 ms | | 90 ms |
| `everyday` | 2 | 13 | 39,576 | 13, and 9 reverts | 157 ms | 463 ms | 98 ms |
| `bulk` | 2 | 17 | 52,486 | 2 | **349 ms** | 460 ms | **200 ms** |
| `reverts` | 2 | 9 | 42,457 | 6, and 6 reverts | **339 ms** | | **144 ms**, all three in turn |
| `peak`, at 804 writes/s a shard | 2 | 9 | 354,242 | 2 | **310 and 313 ms** | 396 to 509 ms, 3 times | **266 and 372 ms** |

Each lane ran once, with its disk images in memory, on 8 reserved cores of a virtual machine with 32 EPYC cores whose others were full. So `peak` had half of its cores. The slow writes were not traced.

Each ran for three to five minutes, with no overload, replaced machine or resumed copy.
