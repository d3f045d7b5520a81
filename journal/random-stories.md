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

The reasons for the misses are judged from the titles, and were not traced:

| commits | likely reason |
| --- | --- |
| `578a887b`, `c3aa40cd`, `3986740c`, `f00f1c0b`, `acc86e4f` | They need a change of key under own writes, or their fix follows the old rule too |
| `2fb03aa7`, `aaceb34a`, `1e07fc5c` | A writer that waits while others act, or a large transaction at a swap. Both are rare in stories |
| `4f01561a`, `c56a63ef`, `6d1c55d4`, `7ec07c7e`, `2f4b33fa` | Forms that stories lack: text values, names that pass on, subqueries, `LIMIT`, DDL beside rows |
| `20ee21d6`, `217d4971`, `0083f9f3` | Within reach, but a rare order of several steps or a fault |

So stories should next gain writers that wait across other steps, and more forms of statements. Long runs of many seeds matter more than CI's few.
