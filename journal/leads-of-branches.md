# Leads about branches and migrations

These came from independent model-run testing of 70dcf0bd and from the project's own records, with no script. Those that became bugs are under [bugs](bugs).

| lead | what was done, and seen |
| --- | --- |
| An `ALTER` on 48 shards had not ended after 214 s | Ran on one machine, with three replicas, 600,000 rows, six branches and commits across shards. A branch node was killed before the merge, and came back empty. The three alters took 2.5, 3.3 and 1.7 s. Full disks and 48 machines were not played, so the cause is still unknown. |
| `branch create` stalled for 70 s while a leader served a snapshot | In that run, just after the empty node's return, it took 1 s, and so did a pause. Not reproduced, with snapshots that were small. |
| The upgrade converts a million hidden rows in one step | Ran from 0.3.0, with 1,040,000 deleted rows under a 64-byte key, on a quiet machine. The branch first answered after 73 s, half of it the trial on a copy, and the node of 512MB peaked at 412 MB. It [stays open](bugs/upgrade-converts-hidden-rows-in-one-step.md). |
| A scan with no upper bound passes all hidden rows | Ran, with 199,000 of 200,000 rows deleted on the branch. `LIMIT 1`, a page and `max` took 22 to 125 ms. |
| A branch that needs a rebase cannot be dumped | Ran, on two shards. The dump fails and says why, as [the manual](../docs/dumps.md) does. |
| Tests delete single rows of a history after the request | Ran. The merge is refused, for an own row and for one of production's. |
| Tests insert a row there | Ran. It is recorded, since a migration that edits nothing writes just the same. The manual now says so. |
| A backfill with a correlated subquery is slow | Ran: 18,326 right rows in 18 s. |
| `schema.table.column` outside `public` | Ran: `0A000`, which names the construct. |
| `examples/pull-request.sh` cannot pass `--repeat` | Left. The refusal names the command to run by hand. |
| A lender forgets a checkpoint after a minute without a reader | By design, and [in the manual](../docs/mirror.md). Its limit of 24 hours was not played. |
| A follower whose build only lacked room fetches a snapshot | Ran once, on three replicas in one process, with builds that fail for lack of space on one follower. The switch passed. That follower reported the error as damage, and had the right rows 0.3 s later. No disk was really full. |
| One failed build beside another replica's restart refuses a merge | Ran once in the same way, with a failed build on the leader and a stopped follower. The switch failed after 0.1 s with the build's error, and the rows were as before. That [follows the rule](bugs/one-failed-build-failed-the-merge.md) that a silent replica does not count. |
