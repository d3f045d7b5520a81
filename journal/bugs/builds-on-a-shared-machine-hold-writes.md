# Builds on a shared machine held writes

Found by the measurements of [the fix for small merges](small-merges-hold-writes-with-many-shards.md#what-is-left).

## How it showed

With 48 shards of three replicas, both clusters on 8 cores and 300 writes a second, a merge that rewrote and indexed 200,000 rows held writes for 1.6 s on a busy host.
On cores that nothing else used, `b66318f8` gave 439 ms once and 221 to 281 ms three times. So much of the first figure was the host's, but the cores were 0 to 4% idle for 3 s in every run that we looked at.

## Cause

We sampled each thread's processor time four times a second, timed a sync of a file of our own every 20 ms, and took flight recordings. The slow writes waited for processors. Three things filled them:

- Each node's least share was a tenth of the machine, and each began with half of the idle room. Three nodes build at the same moment.
- A small build was copied in slices of 150 µs. Only a third of the loops' time showed in the profile, and we take the rest for the waking of threads, which nobody paid for.
- The branch's followers were still building, slowly, as they should. Their 48 leaders asked each of them every 50 ms, for a minute.

## Fix

The nodes of one cluster that have the same `host` divide the least share and the starting room. A copy's slices are 1 ms. Past 50 ms, each pause between a leader's questions is an eighth longer, up to 500 ms.

The shared floor alone did not help: two runs gave 439 and 423 ms, while the host took 4 to 12% of the cores. We did not try the other two without it.

## Measured

Alternating runs, in this order, on 8 cores that nothing else used, with a shared disk. Each figure is the slowest write in ms, with its wait for one of the client's 8 connections.

| Code | Before the branch | `branch create` | Its DDL | Merge | Revert | The merge took, s |
| --- | --- | --- | --- | --- | --- | --- |
| `b66318f8` | 11 | 57 | 67 | 221 | 141 | 11.1 |
| With the fix | 9 | 36 | 27 | 224 | 112 | 11.7 |
| `b66318f8` | 10 | 43 | 32 | 281 | 155 | 12.4 |
| With the fix | 9 | 33 | 33 | 220 | 166 | 10.4 |
| `b66318f8` | 9 | 57 | 61 | 250 | 181 | 10.2 |
| With the fix | 9 | 48 | 52 | 170 | 162 | 11.1 |

Two earlier runs with the fix gave 152 and 233 ms. The builds were never the worst moment in those that we traced. That is now the swap, which 144 replicas apply at once, and which is no quicker than it was.
We did not let followers wait for a turn before they apply it, since one that is handed the lead meanwhile would hold writes for that wait.

The nine small merges on 48 shards held a write for 155 ms, in one run. A table of three times its nodes' `memory` was merged with no write over 46 ms, but it fitted the page cache, which we did not limit.

## What it costs

Where three nodes share a machine that stays full, an awaited build beside writes gets a third of what it did, and at least 0.25 processors.
A wait for other replicas ends up to an eighth later, and at most half a second. A write to a shard that copies a small table may wait 1 ms.

## Tests

`BudgetTest.nodesOnAFullMachineHaveOneFloorAmongThemFromTheStart` and `ReplicaSurveyTest`. Both fail without their fix. The length of a slice has no test.
