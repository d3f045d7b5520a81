# A row had to fit a type at which a merge had only stopped

Found by [random stories](../random-stories.md) with 15 times as many changes of type, and then shown on 0.5.0.

**How it showed.** One merge took a column from `integer` to `smallint` and then to `bigint`. Production later wrote 100000 there. An older branch, whose column was still `integer`, hid the row and listed it as "smallint out of range".
`branch verify` found nothing, since it translates by the same mapping.

**Cause.** `Conversions.undo` reverses a chain of casts link by link, so the way back also went through `smallint`. `Detours` only shortened ways that crossed from one merge to another change.

**Fix.** `Detours.straight` takes such stops out of a way back, also where the merge ended at `numeric` or `text`. Plans decide which trees get which ids, so `WayBack` does that only for an anchor of version 7.
An older branch gets one with its next DDL, reset or rebase.

**The revert** took the same way, so such a row [blocked it](../../regressions/merges/narrowed-and-widened-column-blocks-a-revert.py). `KeptTable.undo` now shortens it too.
The revert of `integer` to `smallint` and back would then change nothing, and `Reversal.cancelPairs` would not pair it with its merge. So it keeps an exact cast to the same type.
That first fix let the revert through, and then a branch with its own copy of the table hid the row, where the merge had ended at `numeric` or `text`. Trees follow a revert by the merge's own casts, so `Detours.straight` now takes the stop out of those too. `TypesOnTheWayTest.norDoesSuchAValueBlockTheRevert` tests it.

**What the stories' model had wrong.** Two things that look alike are right, and the manual now says so:

- The branch that made both edits sets the row aside, and the row blocks its merge. PostgreSQL would fail the first statement on it. The model checked only the last type.
- A key that is narrowed and widened again counts as another key, as a narrowed one does. So a branch whose own writes hide rows of that table cannot be rebased. The model saw only the net change.

**What those stories still show.** With `Edits` drawing a change of type at weight 45 in place of 3, seeds 0 to 209 have three failures after the fix. None has a wrong row. Each was shrunk and traced later, and neither the product nor the model was changed:

| seed | the product | verdict |
| --- | --- | --- |
| 22 | Fails an open transaction with `40001` when a merge narrows and widens its table's key | As the manual says of a key that is "converted other than by widening". The model sees only the net change |
| 58 | Queues the merge of a branch that changed a key and changed it back, behind a postponed merge of that table | No hang: on a cluster it showed `queued` and `waiting_for`, and ended as soon as the other had swapped. But it ended as a conflict with the other's new key. The restored key has a new id, so its table counts as changed, while the diff has no statement for it. That needless refusal is open. Giving the old id back would also change which foreign keys and own writes follow the key |
| 126 | Gives `0A000` for a prepared `BETWEEN` whose `smallint` parameter now meets a `text` | As the manual says of any use but equality. The model lacks that rule |

**Tests.** All six cases of `TypesOnTheWayTest.aValueNeedNotFitATypeAtWhichAMergeStopped` fail without the fix. [The script](../../regressions/branches/narrowed-and-widened-column-hides-rows.py) shows it on a cluster.
