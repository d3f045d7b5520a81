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

A delete holds two locks for each row in memory, which count as one toward the limits. At first a large one also staged two entries, and a prepared one listed its keys' locks.
Now the logged delete stands for that lock. A write that makes the row again stages the lock, so a rollback to any savepoint finds one of the two.

A `DELETE` of 400,000 rows before its commit, on one node of 768MB, three times after a warm-up. The host was overloaded, so each build ran at the same time as 0.3.0, on the same cores.

| | the node's processor seconds | 0.3.0's | MB written | 0.3.0's |
| --- | --- | --- | --- | --- |
| Two entries | 7.1, 5.8, 6.1 | 4.8, 4.8, 4.1 | 88 to 96 | 63 |
| One entry | 5.3, 5.7, 6.2 | 4.3, 4.6, 4.8 | 63 | 63 |

The peak of resident memory was within 2% of 0.3.0's in both. A delete then still asked for its locks twice; what ending that gains is not measured.
The rest of the gap is presumably the second lock in memory.

A `DELETE ... USING` first took only the row, and then waited for its keys: the very deadlock of the table above. It now takes both at once.
