# All regression scripts on 0.6.0

Most scripts had not run since 0.5.0. They ran once at 667287ec, and found one fixed bug that had come back.

## Method

There were 689 scripts. The 79 that `./check` runs were left out. The other 610 were judged by the code of `scripts/regressions --all`, from a queue with lost data and wrong answers first, and time and size last.
That took 101 minutes. Seven to twelve ran at once on 12 and later 16 cores, of which other work had about six, so the cores were always overloaded.
To save processor time, 481 ran with the JVM options that `./check` gives to brief nodes. The first 38, and those on crashes, waits and earlier releases, had the product's own.
Commits after 667287ec are not covered.

| Outcome | Scripts |
| --- | --- |
| A fixed bug stays fixed | 586 |
| An open bug shows | 13 |
| An open bug does not show | 0 |
| Failed, or stopped | 11 |

No script showed a lost write or a wrong row, but for the open `seed-row-carries-a-masked-value`, which has since been narrowed and fixed. None failed because 0.6.0 had changed a behaviour on purpose.

## The failures

No limit was changed. Each but the one that was stopped ran again with the product's options, to tell the product from the machine. A second run that passes does not undo the first.

| Script | First run | Again | Verdict |
| --- | --- | --- | --- |
| `merging-an-index-on-long-text-kills-production` | Four shard nodes ran out of heap | On 16 cores it failed again, and 0.5.0 passed. On 6 both passed | **[The bug was back, and is fixed](bugs/merging-an-index-on-long-text-kills-production.md#it-came-back)** |
| `recurring-large-commits-starve-a-swap` | `branch create` and `merge apply` each took over 60 s. Production swapped after 24 s | The same on 4 cores. Right on 8. On 8 cores with other work, 0.5.0 failed too | Time: its 24 clients need more cores |
| `replayed-entries-differ-after-the-upgrade` | The lead did not return | Right, before and after the script was changed | A race in the script, most likely. It stopped whichever replica led, and the lead returns only to the preferred one. The second run's log shows another leading for 12 s. It now waits for the preferred one, and so does `own-writes-differ-after-the-upgrade` |
| `wrong-folder-shuts-out-a-healthy-node` | Nodes were still starting 25 s after `up` | Right | Time, on busy cores |
| `failed-stat-deletes-a-kept-base` | Its first base, kept for 20 s, expired before the trigger | Right | Time, on busy cores |
| `expired-branch-makes-its-merge-report-failure` | Its branch of 15 s expired before the request | Right | Time, on busy cores |
| `costly-rows-of-a-load-hold-a-neighbour` | A write took 110 ms, of 100 | Right | Time, on busy cores |
| `admitted-paused-branches-never-start-again` | The node started, but a query gave up after 67 s | Right | Probably busy cores. The log names no cause |
| `drain-onto-too-little-memory-kills-the-node` | The branch node did not answer during the setup | Right | The same |
| `swaps-restart-a-long-delete`, open | Its `DELETE` took 82 s, so ten times that passed the limit of a script | The bug shows | Time. Alone, that `DELETE` took 7.2 and 5.1 s, and 7.7 and 4.5 s on 0.5.0 |
| `build-of-an-uncached-table-holds-writes`, open | Stopped after 618 s, since it needs 12 GB of disk | Not run | No result |

## The scripts on downgraded revisions

All three call `stacks.expect_refusal`. It demands exit code 3 and the reason, of the request and of the rebase, and that production is unchanged. Given made-up answers, it failed on
exit code 0, on another reason from either command, and on another conflict of history. So they needed no change.

Some other scripts on stacked branches still take any exit code 3 for a refusal, through `Stack.release` or a copy of it. Those that print the reason gave the conflict of history.
