# Reverting a merge

## The problem

A merge that dropped the wrong column could not be undone, and no branch kept the values. A revert must take the same short time at any size, keep
the writes made since, and survive snapshots, seeds and every fault. Everything stored was a pure function of a root, and a dropped value is not
a function of the new row.

## The options

Only the last was built. The others were rejected on reading the code, so they have no numbers.

| option | why not, or why |
| --- | --- |
| Freeze the old table, and catch it up at the revert | Its time follows the writes since: 27 million rows after 30 minutes at 15,000 a second |
| The old table follows the new one, and keeps its own dropped values, as in Vitess | The follower has state, so a replica cannot rebuild it. Seeds, open and prepared transactions and the check at arming would each need a second path. The store sees an update of a key as a delete and an insert, so that row would lose its values |
| The store carries dropped fields across updates | The same loss at a change of key, and at a move to another shard |
| **Hidden columns in the stored table** | The old row is a pure function of the stored one. So a revert is an ordinary switch with an ordinary mapping |

Shards and mirrors treat a hidden column as any other. Four places know the difference: the client that learns a schema, the shard that pads an
inserted row, the gateway that moves a row, and the branch that plans its tables. The catalog's history holds only what clients see. `merge finish` is one
more switch, which drops the hidden columns in place.

## Why a revert is quick

At the merge's swap, production places the revert's shadows and fills them with what it would have thrown away: the old rows, the old indexes, and
rules that every row is known to meet. The revert finds them by definition. If one is missing it is built, so a mistake there costs time only.
The exception is handing over a tree with the wrong content, which the simulation caught once (below).

Narrowing in place made most of the difference. The standard change's revert drops a generated column and narrows an integer, so it needs no old
rows at all: keeping it costs 9% more disk, where a rewrite costs 29% and doubles the store's 16 µs a write.
[The record](measurements-of-features.md#reverts) has the figures. A revert's floor is the switch itself. It took 0.6-0.8 s at the command line, of which
0.3 s is the command's start, and held a write for at most 10 ms.

## Branches

Composing a merge with its revert gives NULL for the dropped values, since each step is translated alone. So the catalog and the mirror take the pair out of
the history first. That is sound because any change to a table in between ends the chance. A branch from between the two reads production through the merge's
own mapping. The mirror keeps no trees for a revert, which keeps them off the branch cluster's disks, and makes its feed wait for a scan at the revert.

## What went wrong

- When a merge ended an earlier chance, the old root still had the earlier hidden columns, and was handed to a shadow without them. 8 of 64 simulated
  seeds failed. The store now lets such a root leave columns out.
- A mirror that had applied a rewrite but not yet its revert reported `needs_rebase`, and `branch wait` exited 3. 5 of 64 seeds failed. The catalog now knows
  that such a branch will be fed again.
- A merge that copied a table and widened an indexed column kept that index, but its revert took the narrowing for a new value. So the index was built a second time after the swap, and
  the revert waited for it. Trying the commands by hand showed it. A narrowing that keeps the bytes now keeps the index too.

## Left undone

- `--fill` changes the mapping, so it copies the table. No shortcut that we found is both sound and independent of size:

  | option | against |
  | --- | --- |
  | Rewrite only the rows inserted since, found by a partial index on the hidden marker | Its time follows the inserts: 8 million rows after 30 minutes at peak. A fill reads the row as it is at the swap, so the patches must follow later updates, and vanish if the revert is blocked. That is a shadow of part of a table, which the store does not have. Every insert would pay for the index |
  | Compute the fill on each read, until a purge has written it | A slot's stand-in is a constant, which is what lets a writer work out the stored row without reading it. An old `NOT NULL`, check or index on the column would still need a scan |

- A dropped generated column is computed again at the revert, which copies: 9.5 s for 300,000 rows on a loaded machine. Kept as a hidden generated column, its expression could fail a
  write that the new schema allows. Building the old rows after the swap would make a merge without a copy take a table's disk.
- `DROP EXPRESSION` copies at the merge. Afterwards the column and its expression drift apart, so either the merge stores a second value or the revert computes every row. We kept the
  revert quick. The request used to say that nothing is copied, because it costed the visible change. It now costs the stored one.
- A change of primary key rebuilds the old table after the swap, because a root has no record of which rows claim a key.

## The p99 after a swap

Six runs at 3,000 writes/s had a p99 of 1.3, 1.9 and 3.2 times idle after the standard change, a dropped column and a rewrite: medians of 7.2, 10.5 and 17 ms against 5.4, with single runs up to 116.
It was still 9.3 with nothing kept, after the last revert. Reverts took 0.49 to 0.81 s there, and held no write for over 14 ms. No run had `--keep 0`.

[The control](measurements-of-features.md#reverts), at 300 writes/s, clears keeping of a dropped column and of the standard change: both arms read alike. The four clusters that shared a disk were slow together after the standard change,
and in the one pair that ran beside lighter work neither was. We suspect the deletion of old files, and did not trace it. A kept rewrite may cost something, at 9.0 to 21 ms against 6.7 to 9.2, as its second write of each row
would explain. Three runs cannot tell, and the control was not repeated at 3,000 writes/s.
