# A move filled the new node's disk, and stopped its writes

Found by independent model-run testing of 70dcf0bd.

## How it showed

A replica was copied into the reserve of its new node. It never got its vote, and that node's own shard refused writes.

## Cause

Nothing checked the room before a move, and a snapshot may use the reserve, which suits only a voter's repair.

## Fix

A move starts once its node has room for it, beside those under way. A replica without a vote fetches no snapshot into the reserve. A disk that fills for another reason during a move keeps the copy until the plan changes.

## Tests

`PlannerTest.aMoveStartsOnlyOnceItsNewNodeHasTheDisk`, and `regressions/replicas/move-fills-the-new-nodes-disk-and-stops-its-writes.py`
