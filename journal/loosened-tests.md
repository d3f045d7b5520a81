# Tests that had been loosened

| Test | Had become | Now |
| --- | --- | --- |
| `RESTART_WAITS_FOR_PEERS` | Only nodes that had yet to come up counted | Restored, once [the product was fixed](bugs/new-leader-reports-itself-down.md) |
| `LostSeedTest` and the checker | `57P03` was allowed after 19 s, for a last try that the gateway was thought to leave out | 20 s. Twenty statements and logins against dead shards each took 20.01 to 20.06 s |
| `LostSeedTest` | `--keep 0`, so that the mirror goes | The default, and `merge finish` at the end |
| `LostSeedTest` | A query during a new seed may get `57P03` after the full 20 s, and ask again | Left. Requiring the first try to answer would require a node to start and copy within 20 s, which is a speed figure |
| `BudgetTest` | Over 4 processors, for 4.5 | Restored. It models chance with one fixed seed, so it cannot fail now and then |
| `WORK_RESUMES` | Raised false alarms | The rule is unchanged. Its fault has [the three remedies](bugs-found-by-faults.md#telling-whether-work-resumed). A second reader asked that one fault still meet new keys, where the revert's table may make it a narrow pass |
| `ReadPointTest` | Its restart waited for an index from a status, which trails by up to a tick. In about one run of six a replica replayed the fence, or a second copy of the query came before the restart. The instant was then not lost, and the older row was a right answer | It waits for a fresh status, and cuts the reader off meanwhile. The assertion is unchanged |
| `no-limit-kills-a-node` | With three replicas its last write got `53200`, while a refused sort was still ending. It was then tried for 10 s after any error | Only after `53200`, which its promise allows, as a second reader asked. In one run of three with three replicas, at a load of 100, 4,096 subqueries gave no answer in 120 s. That is not traced, so `./check` does not run it |
| The `heal` step of `scripts/feature-faults` | It paused a second voter while the new replicas were [still learners](final-check-of-the-promises.md#healing-began-and-the-step-failed), so the shards rightly waited | The whole move must end within the same 240 s. A second reader found that as strict |
| `HashMachine` | After any accepted loss, no replica's snapshot had to be as new as its state | Only a replica whose own state was lost is excused |
| The `bulk` lane | No longer narrows a key under its `COPY` | Restored, once [its bug](bugs/lone-copy-fails-at-a-change-of-key.md) was fixed. A first try narrowed the shard key, which is refused. Then every rule held under 17 faults, with times not judged |
| `Shards.alter` | Any refused attempt was tried again if arming had taken 300 ms, once [slow votes were aborted](../docs/merging.md#a-slow-swap) | Restored, as a second reader asked. Only the two tests with writers beside the swap try again |
| `returning-replica-acknowledges-entries-it-does-not-store` | Broke when a gateway began to end its connections after a loss | Connects again once, and only if the gateway's log shows one fresh start. A second reader asked for the error's text, which psycopg2 drops if the connection was idle |
| `StorySimulationTest` | Branches caught up before each merge or revert, so none was shed then | Restored. The model judges a branch that a merge has stopped [by the P that it reports](each-branch-pays.md#what-a-tester-found) |
| `RandomMisfitsTest` | Its model hid production's rows by id, which [failed on an overloaded machine](modelling-branches.md). It was changed to hide them by the branch's own key | Left. A second reader found the old model wrong, and the new assertions as strict. It noted one loss: a branch's write that may change the key no longer races production. That includes every write to a table with a generated key column |

## Two tests that timed the machine

A whole run on a machine that was 1.45 times slower, at a load of 165, failed two tests in which the product had done nothing wrong.

| Test | What happened | Change |
| --- | --- | --- |
| `ShortFaultSuiteTest` | A fault aimed at `seed.copied` gave up after 90 s, which was meant as several cycles. One took 75 s, and the seed began a second before the aim ended. Every rule held, but 11 faults of 12 had struck | An aim now also waits until a whole cycle has run. All twelve must still strike |
| `one-costly-branch-stalls-the-others` | Its 3 s included the start of the tool's JVM for `branch wait`, and commands took 2 to 4 s in that run | The limit stays. It now ends when the other branch shows production's last rows |

## Judged again, by a reader who had eased none of them

| Test | Verdict |
| --- | --- |
| `RandomMisfitsTest` | Restored. Inserts and deletes had stopped the writer for nothing, since `RETURNING` gives their keys. An update that may change the key now races production at REPEATABLE READ, where a query of the same snapshot gives the old key. Only if that fails does it run again with the writer held. None of the first four lives drew such an update at all, so a test of its own now makes 72. In three runs about 53 found a row, and up to three lost the race. At READ COMMITTED such an update still meets no race here, since nothing tells the model which row it found |
| Stories, a shed branch | Right. A branch that is behind cannot stand just before a merge that it never reached. The model compares its rows at the P that it reports, and seeds without shedding demand the latest |
| Stories, 8 s for a moment | Right. Each simulated clock is off by up to 5 s, so the old 3 s did not cover the difference between two. That leaves the same 3 s for the product. A moment that is a few seconds late can pass there |
| Stories, what the model skips | Not eased: a table merged again after a revert, and own rows taken back through one, were left out from the first commit. They remain gaps, and the model was not extended |
| Stories, a paused branch that "may lack" reverted values | Left. The manual's two pages disagreed, and the product does what the weaker says. A stricter model would need a change of the product |
| `BudgetTest`, speed is back after 20 s | Partly restored: the floor by 8 s, and full speed by 17. The manual's rule takes 15 s to learn what is usual, so 8 cannot hold |
| `BudgetTest`, slow writes at a build's start | Partly restored: over 2 processors at once, and 5 a second later. The product gives 2.5 and 6.3 |
| `BudgetTest`, an idle node's grant | Restored in what it was for: the grant must fall back to exactly that of a node that never worked, from over twice as much |
| `BudgetTest`, the floor | Restored where it still holds: work that rests in vain has its floor again after 10 s. Going below it meanwhile is the brake, and the floor that rose with the host's share is a rule that is gone |
| `BudgetTest`, a hidden quota | Left, and **a real loss of the product**. With no write timed in a stall, the model's process is stopped 48% of the time, against the test's 3%. The model of one timed write is right for a busy shard, which always has one under way. A shard with few writes may not find its quota |
| `OverloadSimulationTest` | Not eased. The test and its seed are unchanged, and the product stopped refusing writes that it should take. The wait beyond three syncs is still not traced |
| `DamagedFilesTest`, the wait | Right. The manual says that a compaction that meets damage interrupts a lone replica, so the old test demanded more than is promised, and only by luck. No test aims at that interruption |
| `DamagedFilesTest`, [bytes in place of files](two-timeouts.md) | As strict. Only the wait changed. Rows and log take about 2.2 MB and a leftover 1.1 more, so 2.4 admits none, even if a piece of under 256 KB goes uncounted. It cannot pass with the rows undamaged, since their sum must fail with a checksum |
| `ShortFaultSuiteTest`'s aim | Right. It waits for a fault to strike, all twelve must, and no rule's limit moved |
| `one-costly-branch-stalls-the-others` | Restored. The wait has 3 s again, through the HTTP API, where it had 20. A first try counted it in the same 3 s as the write and the rows. At a load of 200 it took 0.4 s, and the whole 2.9 |
| `ProcessWorkerTest` | Right. A process of the idle class is promised no time, and the node then does its task. The launcher only executes the same program, and other tests hold its class, its death with the node, and a task that starts in it |
| `LostSeedTest` | The one `57P03` is right, since it must come after the full 20 s. But any error had then been ignored for a minute. Restored: each further try must also answer, or give `57P03` after 20 s |

## Changes from 85347c78 to b26789ca, judged by a model that wrote none of them

No test or script was deleted, and no fault test's seed or limit changed. Those not listed only gained cases, or follow a new signature.

| Test | Verdict |
| --- | --- |
| `slow-index-holds-its-shard` | Restored. Its limit of 1 s had grown by a tenth of the row's time, to about 4 s. At 1 s it passed at a load of over 100, with 727 ms |
| `pending-merge-holds-a-commit-within-its-bound` | Restored. It tried half as many lengths of row. With all of them its slowest write took 117 ms, of the same 300 |
| `EarlyWorkSimulationTest`, [one price for every piece](two-timeouts.md) | As strict. Its copies last because of the failpoint's delays, which are unchanged. With and without the price, one run of its four seeds gave the same fingerprint, 43 faults and 158 steps while copying |
| `SlowCutSimulationTest` | Its old scenario keeps its seeds, load and limits. The looser ones belong to a new scenario |
| Stories, an undone insert | Right. The model held the [old bug](bugs/open-transaction-misses-the-row-after-its-undone-insert.md), and still allows one answer |
| `ReadPointTest`, two gateways | As strict. It demands the later instant on both shards where it demanded the earlier, now with gateways that do not know each other. A new case demands the earlier one for a single gateway |
| `TableRulesTest` | Right. The limit that it held is gone, which gives back a documented one. The script holds the wait |
| `RandomFillsTest`, and the script of a rewritten key | Stricter: a conflict for a warning, and the values after the rebase |
| `PreparedAcrossMergesTest` | Right. Exact values replace three errors, and `22003` and `0A000` are still demanded where they remain |
| `MigrationToolsTest`, and the script of an interrupted recording | Stricter. The command now dies at its commit, and a rollback with no change of schema is refused too |
| `move-ends-repeatable-read-transactions` | As strict. The move may now wait, but must say so and end after the transaction |
| `BackupLifeTest` | Right. A catalog that moves alone is [no longer a copy](bugs/moved-catalog-holds-the-backup.md), so every node moves. Its assertions are unchanged |

## Changes from b42ca4f9 to 8448fb3e, judged by a model that wrote none of them

By reading only. No test or script was deleted, and no fault test's seed or limit changed. Those not listed only gained cases, or follow a new signature or variable.

| Test | Verdict |
| --- | --- |
| `PlantedBugs` | As strict. Two plants [choose a write on which they are real bugs](two-timeouts.md). Every plant must still be found |
| `RestoreTest` | Stricter. An assumption is now an assertion, and the wait that avoided the bug is gone. Both tests finish the upgrade first, which the fix needs, so none holds the users of another history before that |
| `PlacementTest`, `generated-changes-of-machines` | Right. Generations now follow the clock. With a clock of 1970 the test still demands exactly 3, and the script reads the number from the file |
| `PreparedAcrossMergesTest` | Right, and **a loss of the product**. Four exact values are errors again, since converting back [moved stored times](bugs/time-read-and-written-back-drifts-after-a-merge.md). Each error's code is demanded, and so are the values in the merge's zone |
| `MigrationToolsTest`, three tests of a downgraded revision | Rightly changed, but they **hold less**. They demand a refusal [at the request](bugs/stacked-undo-beside-a-rename-is-not-run.md), where the branch used to merge. Its recording is then refused only for unmerged edits. A new test reaches the recording's own guard for Alembic, but none of the three does, for golang-migrate or for a branch that was edited between a merge and its recording |
| The three scripts of those tests | **Eased.** They skip the merge after any exit code of 3, whatever its reason, and their last check then passes with nothing recorded. The tests do demand the reason. [Restored](the-real-upgrade.md) |
| `MigrationToolsTest`, content types | Stricter. A granted permission must survive the recording |
| `ArchiverTest` | As strict. Its helper fails on another report, where it used to wait on |
| `upgrade-frees-a-shard-that-a-long-default-had-stopped` | Stricter. A branch must also keep its check and follow production |
| `row-by-row-backfill-loses-the-values` | Right. A test's write now needs `--without-rows`, as the changelog says, and the script demands both the refusal and that way on |
