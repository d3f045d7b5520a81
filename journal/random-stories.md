# Random stories against a model of the manual

## The problem

The simulation had found 2 of the first 365 recorded bugs. It drew its faults at random, but its work was one fixed story: no deletes on a branch, no open transaction there, no reset,
no prepared statement. The random tests on real clusters each left out what the others varied. One copied the product's own way of moving holds, and so agreed with a bug.

## What was chosen

[Stories](../docs/simulation.md#random-stories) inside the simulation. The model was written from the manual, without reading the sources of `branching`, `shard`, `gateway`, `merge` or `catalog`.
Its author had seen the recorded bugs' titles, but not their files.

| question | choice | instead of |
| --- | --- | --- |
| Races and unknown outcomes | Keep every state that explains the answers. A race is both orders, and a lost answer is each outcome or none | Checking a whole history afterwards, which cannot draw the next step from the present schema |
| What the manual leaves open | Work a step's outcomes out before taking it, and leave it out if that fails | Accepting any answer, after which the state is unknown |
| Waits for locks | `lock_timeout`, so that a wait is an answer that the model predicts | Blocked connections, which need a model of queues |
| When a race happens | At the nth different failpoint of a step | A random delay, which seldom meets a swap's few milliseconds |
| Chance | One generator for the story, another for the cluster | One for both, with which any change of the product's timing gives other stories |
| Shrinking | Steps name objects by id, and one that has lost its sense is left out | Shrinking the stream of random numbers |

A story of 150 events takes about 2.5 s of processor time. Failures of 90 to 490 lines shrank to 8 to 14 in at most 100 replays.

## What it found

| finding | |
| --- | --- |
| On a branch, a locking cursor whose transaction has written its table skips rows that production has since deleted or moved (seeds 1147 and 1177) | A bug: a wrong answer |
| The revert of a change of type fails open transactions with `40001`, though `reverting.md` says that they carry on | A bug, also of 0.3.0 |
| A rebase that is refused for a table's key answered `failed`, with status 500 | A bug, mended before it was committed |
| A branch that is paused between a merge that drops a table and its revert goes on without the rows. One page says that it stands still, and another that it gets them back | The manual's; left out of stories |
| A rewrite of a column that a branch does not have holds that branch, and an `UPDATE` of no rows counts as writing the table at a change of key | The manual allows either; so does the model |

That took about 500 different stories. The cursor's bug showed in 2 of the last 256, and in none of CI's 128.

## Wrong guesses

Most failures were the model's. It forgot that a revert of a widening is a narrowing, and so conflicts; that a type on the way can block a merge; and that a paused branch, once rebased, has a reverted merge's
dropped values again. We first took the `40001` above for one more such mistake, since it showed with `text`, and allowed it. A second story showed it for `int` to `bigint`.

The first shrinker kept any failure, and slid from one bug to another. It now keeps only those that end at the same step.

The first stories spent many steps on idle rebases, duplicate keys and updates of no rows. The author now asks the model first, and drops four in five of the steps that would change nothing.

## Undoing recorded fixes

Reverting a fix on today's code does not work: the commits that added 48 of 368 bug files still apply backwards, and few of those concern rows. So `simulation/undo-fixes` plays today's stories on the commit before a fix,
and those that fail also on the fix itself. A fix is *found* if a story fails only before it. Old releases let a key change under own writes, so that step is left out there, which hides most bugs of moving holds.

We chose twenty commits by their titles, as those nearest to what stories do, so they are no sample of all bugs. Each got seeds 1 to 64, half of what CI plays on 32 cores.
A first attempt at 48 seeds had missed `6e5913ac`, and we made cursors and long transactions likelier before this one.

**It found 4 of the 20.** A commit often holds several fixes, and counts once. The parent of `af58fd03` did not compile, so `2f4b33fa` took its place.

| commit | fixes | what a story showed before it |
| --- | --- | --- |
| `82083087` | Own writes' holds, among others | Rows on a branch that should be hidden (seed 1) |
| `f660cf55` | Holds under a wider or narrower key | Production's rows missing on a branch (5, 7, 15, 53) |
| `6e5913ac` | Locking cursors, among others | A fetch of a row that should be skipped (29) |
| `94a7950e` | A branch's key on a dropped column | `live` for `needs_rebase` (51) |

The titles were a poor guide. Read afterwards, the first two bug files of each commit give these reasons for the misses; none was traced in a run.

| commits | what the bug needs, and those stories lacked |
| --- | --- |
| `578a887b`, `c3aa40cd`, `3986740c`, `f00f1c0b`, `acc86e4f` | The old rule, by which a branch knew a row by production's key. The model has today's |
| `2fb03aa7`, `1e07fc5c` | Advisory locks, cancels, `COPY`, or a cursor outside a block |
| `aaceb34a` | Production moves a row while a branch's write waits. Stories keep the feed still under a statement |
| `4f01561a`, `c56a63ef`, `6d1c55d4`, `7ec07c7e`, `2f4b33fa` | Other types, `UNION`, `WITH`, `LIMIT`, subqueries, or DDL beside rows. Tests against PostgreSQL suit most of these better |
| `20ee21d6`, `217d4971` | A rare order of several merges, a revert and a rebase. These are within reach |
| `0083f9f3` | A gateway and a leader that are cut off together. Stories cut off one node |

## Waits, and more forms

A blocked connection that outlives any number of steps needs a model of queues, and of the locks that a half-done statement holds. So a wait is one event: the write blocks, one command or fault happens, and the holder ends.
By the manual the write's rows are those of one instant, so the model tries the three that there are, and for a whole key only the last.

Lists, ranges, subqueries, joins of a table with itself, `COPY` and single tables needed no new rule: each says what a plain statement says, and runs other code.

A second reading also found the model too kind. A refusal of DDL could have almost any SQLSTATE, a syntax error too, and a doomed transaction could get `40003` without a fault. It now names the codes.

The first 600 wider stories, and 64 of 400 events, had about 1,000 waits. They showed the cursor's bug again, and the revert's `40001` on a build without its fix, but no new bug. Their other failures were of three kinds:

| whose | failures |
| --- | --- |
| The manual's, now mended | A paused branch cannot take a constraint that its old rows break. Rows that collide already do not stop a new key. A row that one transaction inserts and deletes hides nothing |
| The model's | Which of two refusals comes first. A subquery keeps its value across a wait. Two updates at READ COMMITTED need have no order. A write that was rolled back to a savepoint still counts at a change of key. Values that only a type on the way cannot hold |
| The player's | It waited for the feed of a branch that only one of its states had as live |

Long stories failed in 6 of 64, and short ones in about one of 100 once the refusals were right. So a change to the menus, which deals new stories, needs a run of all CI's seeds.
