# The midway check of 0.4.0's promises

**The problem.** Of the new promises, the checker has faults only for moves and for late tables. Its workload has no foreign key, backup, branch of the past, edit, backfill or named sequence.

**The method.** `scripts/feature-faults` records each call's start, end and outcome, and compares what production, branches and a restored cluster show with that record. A script was quicker than extending the checker's model.
It compares keys and sums, where the checker compares whole rows at an exact P.

It ran once, for four minutes, with seed 1: two shards, three replicas of 768MB, two gateways, on four cores of a busy machine.
There were 8 kills, 7 pauses and 2 cuts, and 37,096 calls succeeded. **Nothing was lost, and no answer was wrong.**

| Promise | How it was checked | Result |
| --- | --- | --- |
| Acknowledged writes stay, and failed ones are absent | Every key of four tables, against the record | Held |
| Writes at REPEATABLE READ | Transfers write balances that the client computed. Each balance must match the transfers | Held: 4,670 commits, and 764 times `40001` |
| Foreign keys | Parents, cascading children and deferred ones race on eight keys, at both levels | No orphan in 2,515 looks |
| A key that a merge adds | A client makes and removes an orphan throughout | None got in after the merge |
| Sequences | 8,303 values from two gateways, and one after a restore | None twice |
| Backup and restore | Restored to the end of a fault. It must have all that was acknowledged 1 s before its moment, and nothing begun after | Held, and `backup verify` passed |
| A branch of the past | The same | Held |
| An update as an edit | Rows from before the request have the value, and those from after the merge do not | Held. Rows written in between are not judged |
| Backfill | 10,000 rows beside writers, through two pauses and a kill | Each changed once |
| A move | A production node drained onto a new one, with a catalog node cut off | Held |
| Overload | 900 connections. Then a leader was paused, and one killed | None of 53,547 refused writes is there |
| A shed branch | It said that it had fallen behind, and was compared once it had caught up | Held |
| A late table | 150 MB, queried while status listed it as still to come | Whole |

## Not checked

- Healing, reverts, S3, gaps in a backup, disk faults, power loss and every limit on time.
- A production node that is cut off: the seed drew a branch node and a catalog node. A cut drops only the connections to a node's port.
- A production node that is killed in a move or a merge.
- The older promises, beyond the short fault suite. No lane of `scripts/faults` was run for this check.
- The folders of earlier releases, and the README's commands on a fresh clone.
- Whether the script can fail. No bug has been planted for it.
