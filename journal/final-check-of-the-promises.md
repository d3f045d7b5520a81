# The final check of 0.4.0's promises

**The problem.** [The midway check](midway-check-of-the-promises.md) ran no lane of the checker, and no disk fault beside the new features. No lane had struck a seed whose tables come late.

**The method.** A model-run tester that wrote none of the product recorded clients under faults, with new seeds, and judged the records. `scripts/feature-faults` gained the steps `snapshot`, `build`, `conflict`, `wipe`, `blackout` and `heal`.
The first table gives the results of these commands, in order. [The newest runs](#on-the-final-code) are at the end. The last two ran with `ANABRANCH_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`. Fixes landed after all of them.

```sh
scripts/faults F plain --seed 4408 --minutes 5 --ignore-stalls --only '(kill|isolate|power loss on|empty disk on) (production|branch) leader|power loss on everything( at (switch|commit).decided in production)?|old disk, with the other holder cut off, in production|log trimmed while the branch cluster is down|crash at (catalog.)?switch.(armed|decided) in (production|control)'
scripts/faults F seeds --seed 4401 --minutes 5 --ignore-stalls
scripts/faults F large --seed 4402 --count 1 --ignore-stalls --only 'resume.*seed.*'
scripts/feature-faults H 4411 build snapshot
scripts/feature-faults H 4413 backup conflict wipe past blackout merge wipe past restore heal
```

| Run | Faults | Acknowledged | Writes over 300 ms with no fault in production | Verdict, apart from times |
| --- | --- | --- | --- | --- |
| Lane `plain`: lost leaders, an empty disk, and crashes and power losses in commits and swaps | 10 | 20,620 writes | 11, up to 403 ms | Every rule held |
| Lane `seeds`: every lender killed | 1 | 28,699 writes | 370, up to 1,013 ms | Every rule held |
| Lane `large`: power loss late in a seed | 1 | 20,395 writes | 376, up to 915 ms | **Failed:** one branch write got `57P03` after 4 s instead of 20. The seed started over, because the log had been trimmed |
| Features: a killed worker and a full disk in builds, a revert, snapshots across failovers | 22 | 38,644 calls | Not timed | All held |
| Features: conflicts, edits, the past, a restore, empty disks, everything killed, healing | 32 | 91,295 calls | Not timed | **Failed:** healing did not start in 14 minutes. The rest held |

They had 6 cores of a busy virtual machine, and all but `plain` shared those with another cluster. The one killed production leader held a write for 906 ms.

| Promise | Evidence | Result |
| --- | --- | --- |
| No acknowledged write is lost or changed | 69,714 writes against the checker's model, through two power losses of everything. Keys and balances after 129,939 calls, through six emptied disks | Held |
| No write is blocked for 300 ms | 757 of 66,615 writes with no fault in production took longer, on full cores. The merges reported blocks of at most 62 ms | **Not shown** |
| A swap that cannot finish is retried | One merge in `plain` repeated its swap | Held |
| A branch equals production at P | 26 reads of paused branches, 22 scans and 5,876 point reads in `plain` and `seeds`. In `large`, also after a seed that started over | Held |
| A conflict is refused and reported, and no part applied | One rival merge, and two that raced. The loser's other edit was absent, and its diff named the column and both types | Held |
| A table is fully old or new; a merge resumes or cancels | Four crashes at arming and deciding. Two rewrites of 2 million rows, with a worker killed and a disk filled, and a revert: every row was checked | Held |
| Branch writes stay there, and are not lost | 2,928 own writes in `plain` and `seeds` | Held |
| `57P03` comes only after 20 s | Every error in the three lanes | **Broken once** |
| A late crash repeats little of a seed | One power loss | **Broken, with the log trimmed** |
| REPEATABLE READ | 16,581 transfers. Snapshots across killed, paused and cut-off leaders, whose successors refused stale writes | Held |
| Foreign keys, sequences, updates as edits | 10,354 looks for orphans, 54,993 values, one merge | Held |
| Backups and the past | A restore after six emptied disks and a kill of everything, and two branches of the past in between | Held |
| Healing | One lost node | **Did not start** |

## A waiting write failed early

In `large`, a branch write waited for its table after the power loss. The seed was then given up, and the write got `57P03` after 3.9 s. The next one waited 18.5 s and succeeded.
By the code, `BranchRole` tells the gateway to retry a statement that arrives after the loss, while `LostRows.requireRowsOf` gives a final error to one that is already in. It was [fixed later](bugs/waiting-statement-fails-when-a-copy-is-given-up.md).

## The seed did not resume

The fault aimed at `seed.copied`, which now comes before any large table is copied, so by the code it weighed only small files. It now aims at `seed.part-copied`, and weighs once the branch has taken a write.

Its first run failed `WORK_RESUMES`: 333 of 671 MB were from before the crash. The branch cluster took 40 s to come back, by when the lane's 2 MB of log were trimmed, so the mirror was copied again, as the manual says.
The rule was left as it is. That a seed resumes is therefore unproven here, and needs cores on which a restart is quicker than the trim.

## Healing did not start

The step `heal` killed a production node beside a spare, and allowed 14 minutes for its replicas to be rebuilt. They were not. The catalog, in which no fault was played, held an election after 8.5 minutes and another after 14.
The cause was not traced; the cores were full. A new leader counted the ten minutes afresh, so a catalog that elected this often never healed. Production went on with two replicas.

The step was next run [on the final code](#healing-began-and-the-step-failed). [A later fix](bugs/elections-put-healing-off.md) keeps the length of the silence in the catalog's replicated state.

## What went wrong in the check

The first try ran three clusters on six cores, to get more faults into the hour. It got fewer: a command took up to 20 s, and `seeds` played one fault in 15 minutes. That lane was stopped unjudged.
The tester's own time limit killed a `start-node` in the `build` run, which left a replica dead and production waiting for it. Both were run again with the same seeds.

In that try a build of 499 rows took 23 to 27 s to verify on all three branch replicas, beside a large build whose worker got no processor. That was not traced.

## Not checked

- The lanes `tls`, `peak`, `bulk`, `uneven`, `everyday` and `reverts`, and all but one fault each of `seeds` and `large`. A second in `seeds` missed its failpoint.
- Old and damaged disks, clean restarts, and S3.
- Backfills, shed branches, moves under faults and overload, which only the midway check has played.
- Whether the killed worker held a task at that instant.

## Again, after the last fixes

These ran at `44e9ced0`, two at a time, on a machine that the simulation's suite kept full. Times were not judged. They cover some of the list above.

| Run | Seed | Faults | Acknowledged | Verdict |
| --- | --- | --- | --- | --- |
| `plain`: lost leaders, old and empty disks, power losses and crashes in swaps were drawn from | 1082244 | 13 | 23,074 writes and 10 merges | Every rule held. 24 writes took over 300 ms with no fault in production, up to 559 |
| Features: `backup seed merge past backfill restore shed move` | 1082244 | Not counted | | Every answer was right |
| `bulk` | 1082245 | 5 | 5,419 writes | Every rule held. 349 slow writes, up to 2.6 s |
| `reverts` | 1082245 | 2 | 4,029 writes | **`ONLY_ALLOWED_ERRORS` broke once.** 425 slow writes, up to 4.4 s |

In the last, the first `COPY` ended with `08006` after 60.3 s, before any fault had struck. That looks like the client's own time limit. Whether it was only starved or was stuck was not traced, and the run was not repeated. No row was wrong.

Looked at again for 0.5.0: the client sends for 3 s and then waits 60 s, so an end at 60.3 s puts the silence before the data, at the answer to `COPY` itself. The gateway's only wait there is a read of the schema, which gives up after 20 s. That points to a gateway that did not run, but the run's logs were not examined. It did not repeat in 132 such loads beside 66 new branches, on four shards of three replicas and an overloaded machine: the slowest began in 27 ms.

A last attempt read the waits after the data too. Each call has the router's 20 s, and no timer of 60 s ends a connection. Only waits for locks, for room on disk and for drains have no bound, and no lost wake-up was found in `Stager` or `Drains`.
Two clients then made 100 loads of 15,000 rows beside 23 first branches, on two shards of three replicas, at a load average of 165 to 230 on 32 cores. All were right. The slowest began in 0.1 s, and the slowest ended 6.9 s after its data. The cause is still unknown.

## On the final code

More fixes landed, so another model-run tester that wrote none of the product repeated the check at `2e87c662`. It added the four lanes that had not run. Each lane ran once, as `scripts/faults F LANE --seed SEED --minutes 6`, with its disks in memory.
`plain` also had the `--only` and `--ignore-stalls` given above, and the features ran with the quick compiler alone. Up to four runs shared the machine's 32 cores with some other work. Only the first two shared cores with each other.

| Run | Seed | Cores | Faults | Acknowledged | Times judged | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `plain` | 1112501 | 8 | 14 | 21,817 writes, 8 merges | No | Every rule held. 9 of 13,376 writes with no fault in production took over 300 ms, up to 403 |
| Features: `backup seed merge past backfill restore shed move` | 1112501 | Those and 6 more | 14 | 14,311 calls | No | All held |
| Features: `backup conflict wipe past blackout merge wipe past restore heal` | 4413, as before | 6 | 19, and the two of `heal` | 97,859 calls | Only healing's | **`heal` failed.** The rest held, and so did the last comparison of rows |
| `tls` | 1112502 | 8 | 11 | 56,988 writes, 5 merges | Yes | **`RESTART_IS_BRIEF` broke once.** The rest held |
| `uneven` | 1112503 | 8 | 11 | 52,649 writes, 10 merges | Yes | Every rule held |
| `everyday` | 1112504 | 8 | 5 | 39,375 writes, 1 merge, and 5 of side tables | Yes | Every rule held |
| `peak` | 1112505 | 16 | 21 | 600,673 writes, 10 merges | Yes | **`RESTART_IS_BRIEF` broke four times, and `NO_WRITE_BLOCKED` once.** The rest held |

No run lost a write or gave a wrong answer.

| Lane | Faults played |
| --- | --- |
| `plain` | Four crashes at arming and deciding, three power losses of everything and one of a branch leader, two emptied and two isolated leaders, an old disk with the other holder cut off, a trimmed log |
| `tls` | Three crashes and a freeze at failpoints, a damaged snapshot, an old and two empty disks in the catalog, two partitions of a follower, a clean restart |
| `uneven` | Six on seeds that one replica had or was filling in, two in handovers, two at swaps without one replica, a follower that kept pausing |
| `everyday` | Three power losses of everything, an isolated branch leader, a crash in a purge together with a killed branch leader |
| `peak` | Seven lost production leaders, four clean restarts, three faulty links, two empty disks, a killed branch leader, four crashes and freezes at failpoints |

### Times that were missed

All five clean restarts missed their 100 ms: 169 ms in `tls`, and 139, 183, 147 and 216 in `peak`. Of these worst writes, only that of 183 ms came as the leader stopped. The other four came 3 to 13 s later, beside a branch or merge command.
In `tls` the handover took 14 ms, and the slowest write came while the restarted node rehearsed and repeated a build on the same cores. That suggests a lack of processor time, but was not traced.

Of 379,926 writes with no fault in production in the four judged lanes, one took over 300 ms: 372 in `peak`, beside `branch pause` and `merge approve`, while a moved replica caught up, and just before the crash that was aimed at that move. Another cluster had just started on the other 16 cores. It was not traced either.
The longest in `tls`, `uneven` and `everyday` were 265, 121 and 219 ms. The seven lost leaders in `peak` held a write for 430 to 561 ms.

### Healing began, and the step failed

| Seconds after the second of the kill | The logs show |
| --- | --- |
| 604.4 | The catalog logs `config.rebuild`. It had held no election meanwhile, so this run did not try the fix for those |
| 604.6 | Both shards have a learner. The dead node is still one of three voters |
| About 605.3 | The step takes the replicas for rebuilt, and pauses a second voter. Neither shard has a majority |
| 625.3 | Clients get errors, after their 20 s. So does the step, which wakes the node |
| 626.0 | Both learners vote, and the dead node is removed |

The step counts the replicas that `status` lists on nodes that are up. But `status` lists a replica from the moment that it is opened, and does not say whether it votes. The shards were right to wait, and the step asked too early.
An operator could misread `status` in the same way, so that is a [known issue](../docs/known-issues.md#writes-that-wait).

The tester then made a copy of the step that also waits until `status` lists no replica on the dead node, within the same 240 s. It ran once, with the same seed and steps, but on 16 cores instead of 6.
**It passed**, with 17 faults besides its own two, and 111,372 acknowledged calls. The rebuild began after 607 s, both new replicas voted 4 s later, and both shards then took a write with the second node paused.
A second reader found it as strict, since it asks for more within the same time, and `scripts/feature-faults` now has it.
