# A row on a branch is known by the branch's key

## The problem

A branch hides the production rows that it has replaced or deleted. Up to 0.3.0 it named them by production's key, so that a write stayed with its row under any key of the branch's.
When production's key changed, each name had to move. The right new name depends on production's rows at one instant, and a branch has no lock, stamp or place in the log for that instant.
So the move raced with pauses, rebuilds, open and prepared commits, reverts and the feed.

A model-run review of 0.3.0 put 43 of the 365 files in [bugs](bugs) down to this, about 13 of them caused by an earlier fix. The last fix made the whole feed wait, for up to an hour.
Testing then found [a delete that came back with no fault](bugs/deleted-row-returns-at-the-branchs-own-merge.md), and [another beside DDL](bugs/delete-beside-ddl-is-lost-at-anothers-new-key.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| One more wait for each race | Each such fix had shown the next race. |
| A hidden id in every row | It changes every stored row, and needs an index. |
| Name rows by the branch's key, and translate the names at a change of key | After a backfill or a narrower key, a translated name hides the wrong row, in silence. It also needs slices again. |
| **Name rows by the branch's key, and refuse to change it** | Users lose two things: they must reset a table before a new key, and a row whose key value changes in production shows again. Production's own key always had the second. |

## How it works

A write stores its key and reads nothing of production's. So production's swaps never touch an overlay, and the shard server needs no names for rows, second locks or waits for a renaming.
Two waits for a seed's second copy went too, since they only kept the rows that a move needed.

A switch that changes a key gets an empty tree of hidden keys. The search for misfits refuses it if the old tree hides a row, and while it is armed, a commit that would hide one ends the attempt.

- `SwitchPlan.mustBeEmpty` would have been simpler, but refuses a table that has only test inserts, which is the common case. So each key notes whether its first write found a row.
- A replaced row blocks even while production lacks it. A revert or an insert may bring it back.
- Own inserts get no entry in the new tree, since that would make the swap's entry grow with them. They hide by being there. At first that left `own_rows` too low, so one entry of the tree now counts them.
- A reset of some tables waits only for the prepared transactions that use them. At first it needed a moment with none at all, on every shard, while those of other tables kept coming.

## Old folders

A replica replays old entries after a crash, and must get what its peers got. So the code that moved keys cannot go yet. It is frozen in `branching.legacy`, without its drivers and readers.

The first entry of the first new term converts every branch. Slices were the first plan, but between two slices the feed, prepared commits and swaps would have had to know both rules, which is the old problem again.
One entry is bounded by the quota of own writes. Only a paused branch that was rebased onto a new key and then took a third one needs a scan of that table. Tables on the branch's own key, the usual case, are not read.

That entry is slow. With 1,040,000 deleted rows under a random 64-byte key, a node of 512MB peaked at 452 MB and first answered after 436 s, on cores that were overloaded several times.
The trial on a copy took 200 s of that. Each row was then looked up twice by the branch's key. Now only misfits and moved rows are, which has not been timed.

A change of key that 0.3.0 had decided may have swapped on some shards, and cannot be refused. It alone still takes its hidden keys along, at its swap.

A paused branch that 0.3.0 had rebased could hold two keys for a row, one for the pause and one for afterwards. It keeps the first, so by the new rule the row shows after the resume.
