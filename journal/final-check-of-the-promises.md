# The final check of 0.4.0's promises

**The problem.** [The midway check](midway-check-of-the-promises.md) ran no lane of the checker, and no disk fault beside the new features. No lane had struck a seed whose tables come late.

**The method.** A model-run tester that wrote none of the product recorded clients under faults, with new seeds, and judged the records. `scripts/feature-faults` gained the steps `snapshot`, `build`, `conflict`, `wipe`, `blackout` and `heal`.
[The results](../docs/guarantees.md#results) are of these commands, in the order of that table. The last two ran with `ANABRANCH_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`. Fixes landed after all of them.

```sh
scripts/faults F plain --seed 4408 --minutes 5 --ignore-stalls --only '(kill|isolate|power loss on|empty disk on) (production|branch) leader|power loss on everything( at (switch|commit).decided in production)?|old disk, with the other holder cut off, in production|log trimmed while the branch cluster is down|crash at (catalog.)?switch.(armed|decided) in (production|control)'
scripts/faults F seeds --seed 4401 --minutes 5 --ignore-stalls
scripts/faults F large --seed 4402 --count 1 --ignore-stalls --only 'resume.*seed.*'
scripts/feature-faults H 4411 build snapshot
scripts/feature-faults H 4413 backup conflict wipe past blackout merge wipe past restore heal
```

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

The step was neither changed nor run again, so it has never passed, and only the simulation shows healing. [A later fix](bugs/elections-put-healing-off.md) keeps the length of the silence in the catalog's replicated state.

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
