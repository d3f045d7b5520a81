# Shared row locks

## The problem

Every lock had one holder, so `FOR SHARE` was refused. Foreign keys need more than a shared mode: a child's insert must not wait for an update of its
parent's balance, or every busy parent becomes a queue. That is PostgreSQL's `FOR KEY SHARE`.

## The design

A lock's mode is its kind. Saved transactions, prepared ones and the scratches of large ones already store locks by kind, so shared locks outlive a failover,
a swap and a savepoint with no new record. `ROW` keeps its meaning, the right to write, and the hot-row path still takes only that. `ROW_KEYS` is the right
to delete the row or change a key. Each has a shared counterpart.

All locks of a row share one queue. The table used to list a large transaction's lock again while somebody waited for it, so that a wait had one holder.
Now the holders of a conflicting lock are looked up when needed, and that second list is gone.

| option, reasoned and not built | why not |
| --- | --- |
| `FOR KEY SHARE` as `FOR SHARE` | It blocks every update of a parent |
| Work out from the holder's writes whether it changed a key | It saves a lock for each delete, but a rollback to a savepoint can bring back a change that a later step had undone, and `FOR UPDATE` writes nothing |
| Take the row, then its keys | A delete holds the row while it waits for a sharer, who then updates the row: a deadlock that PostgreSQL lacks |
| Take the keys, then the row | The same, with an updater who then inserts a child |
| **Grant both at once, and hold neither while waiting** | Chosen |
| Make new sharers queue behind a waiting writer | Fair, but a waiter then waits for waiters, which adds deadlocks that PostgreSQL lacks |

A writer that passes its row on early keeps the keys until its commit is proposed. So a key sharer never needs to wait for the line of a hot row.

## The cost

A delete holds two locks for each row, and a large one stages two entries. They count as one toward the limits. The time that this takes is not measured.
