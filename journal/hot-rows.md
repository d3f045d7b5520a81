# Hot rows: passing a lock on before its commit is applied

## The problem

The load is skewed. If a row's lock is held until its commit has been synced on a majority and
applied, that row takes one write per Raft round, however fast the rest of the shard is. At a 2 ms
round that is 500 writes/s, and its queue sets the p99 well before that.

## Options

| option | writes/s to one row, three runs of 6 s |
| --- | --- |
| Hold the lock until the commit is applied | 261, 493, 758 |
| Pass it on when the commit is proposed | 3,936, 7,886, 7,387 |

One shard of three replicas on loopback, `pgbench -M prepared -c 16` running
`UPDATE hot SET v = v + 1 WHERE id = 1`, from a cold start, on 32 cores shared with other work (load
average about 60). The ratio means more than the figures.

We pass the lock on. The next writer reads the proposed value from `UnappliedRows`. It needs no
undo, because the log is ordered: if a commit is lost, every later proposal of that term is too.

## What it took to be safe

- **No exception to that order.** The Raft API first allowed one proposal to be refused for overload
  while later ones went through. A write could then have committed on top of a value that never
  existed. Raft now refuses nothing for load, and the shard holds commits back before it proposes.
- **Plain reads never see proposed rows.** A statement that did see one, and logs nothing itself
  (`FOR UPDATE`, a duplicate key, no match), answers only once the log has been applied that far.
- **Only written rows are passed on.** A row that was merely locked may guard other rows. Its next
  holder would read those with a plain `SELECT`, and find them old.
- **Unique values stay locked until applied**, since the check for a duplicate reads the index.

Commits of more than 64 rows keep their locks to the end, which spares a load a second map of all
its rows.

## Across shards

This part was later [replaced](one-round-commits.md#hot-rows).

Only the deciding shard passes its rows on at the proposal. The others hold theirs through the decision and one more round. Shards took turns at deciding, so a hot
row was held the long way in half of its two-shard transactions. Now the shard where the transaction waited longest for locks decides.

| Option | Verdict |
| --- | --- |
| The shard that was locked first | The hot row need not be the first. |
| The shard whose statement took longest, as the gateway sees it | Needs no new field, but noise would choose when nobody waits. |
| **The shard reports its lock waits** | Chosen. Without waits, shards still take turns. |

Eight pgbench clients moved money from one row to a random other, on four shards of three replicas on one 32-core virtual machine, for 10 s after 20 s of warm-up.
In alternating runs, `3eda74c` did 181, 283 and 206 transactions a second, and `b9e681f` 215, 256 and 272. One run side by side gave 138 and 146. The ranges overlap, so
**the gain is not proven**. We kept it for the round that it saves.

We had expected two rounds. But a statement in a transaction that has read a proposed row answers only once that row is applied, so the next holder waits out one of them. Answering
at once would show a value that may never commit.

## A bug that it caused

An update of the primary key did not lock the unique values that the row kept. While its commit was
proposed and not applied, the index still led to the old key, which already read as deleted, and the
new key was in no index. A second row could take the value. Comparing interleavings with PostgreSQL
had not found it, since the window is one Raft round; rereading the code did, and a test that holds
back replication reproduces it. A change of key is now a delete and an insert, with the locks of both.
