# Large commits: stage, commit, drain

## The problem

A transaction's writes lived on the leader's heap, went into the log as one entry, and were applied as one batch. The only
limit, 64 MB, counted keys and new rows. It did not count old rows, indexes, shadows or branches' copies. So:

- An `UPDATE` of 250,000 rows with 12 indexes killed all three replicas, and again at each replay.
- A commit over 256 MB was refused by Raft after the leader had published its rows and passed on its locks. A later commit
  then built on rows that never existed.
- A batch of 50,000 rows held other writes for 109 ms, and for over 450 beside a merge.

A tighter limit would have mended all three, and left users to split every bulk statement by hand.

## Options

These were weighed by what each needs from the rest of the system. Only the last was built.

| option | why not |
| --- | --- |
| Write into the real trees at once, and keep before-images to hide the rows and to undo them | Locks, own reads and unique checks come almost free. But builds, freezes and seeds would all see uncommitted rows for as long as a client sits idle, and each would need its own way to take them out. |
| Stage, then apply in slices while readers of those rows wait | The least code. A query on the table would wait for the whole apply, which is minutes for a 1 GB `COPY`. |
| Stage, apply behind before-images, then reveal | Readers never wait, but an abort must be undone row by row, and every row is written three times. |
| **Stage sorted, commit by overlay, then drain** | Chosen. Trees never hold an uncommitted row, an abort drops one space, and the reader that shows a transaction its own rows shows them to everyone after the commit. |

## How it works

- **The applier is dumb.** The leader computes a piece's keys and values, index entries included, and replicas only put them. A piece
  proposed just before a swap therefore cannot be read in the wrong schema.
- **Nothing is removed from a scratch.** A rollback to a savepoint adds "steps after s in pieces before p" to the header. Step
  numbers alone would not do, since a new leader runs a step again under its old number.
- **A staged row keeps its before-image.** The drain could read it from the table, but then the change log's bytes would depend on what the store holds at a replay.
- **Locks are looked up, not listed.** The lock table lists a staged lock only while somebody waits for it, so that queues and deadlock
  detection are unchanged. Listing it at the first conflict would have let `SKIP LOCKED` pull millions into memory.
- **The change log gets the slices, not the pieces**, between two marks. A mirror holds its branches in one freeze from the first mark to the
  second. So seeds need no scratch, a rollback costs a mirror nothing, and a commit may be larger than the log's retention. The price is that no
  cut or swap can fall inside a drain, and that branches lag by its length.
- **The client waits for the drain.** Otherwise its next `SKIP LOCKED` would skip its own rows, and back-to-back loads would leave no moment for a swap.

Entries that the released version logged can still be 256 MB, and a mirror may have any number of branches. So the store also applies
[any batch in bounded memory](bounded-batches.md).

## Measured

The results are in [the docs](figures-before-0.6.0.md#bulk-statements). In a profile of the first version, 40% of the loop's time in a `COPY` of scattered keys went to
asking the scratch for rows that it lacked, three times each. Remembering those misses until the next piece left one. Local runs were too noisy to give that change's own gain.

A staged row cost about 33 µs from end to end. A row of a small commit cost about 6 in [earlier loads](bulk-loads.md), which were in key order and had several
connections. It is written twice, with its index entries. Most of that work has since [left the loop](bulk-loads.md#taking-the-work-off-the-loop).

In the first measurement, other writes passed 100 ms in four of nine runs, once by far (416 ms), and the cause was not traced. The docs' later runs had
[one budget](one-budget.md) and another machine, and which of the two halved their times is not known. A statement's first piece is eight times the
size of the others, and RocksDB may stall a write when flushes fall behind; either could be it.

### A unit that cost ten

With a merge blocked on a unique index, an `UPDATE` of its 10,000 duplicates still held other writes too long. A profile of the shard's thread put a third of
its time in the searches of the shadow's index, which a row's cost counted as one plain write. It now counts ten more. On one machine of 8 cores, with three replicas,
two alternating runs of four such updates each:

| | the slowest other write, ms | the `UPDATE`, s |
| --- | --- | --- |
| one unit | 43 to 148 | 0.5 to 0.9 |
| eleven | 18 to 45 | 0.8 to 1.2 |

The same update with no merge held others for 19 to 30 ms. Only a shadow's indexes count so, since ordinary loads would otherwise be staged much sooner.

## Wrong guesses

- We expected to keep only a range of step numbers for undo. A retry after a failover reuses them.
- We first meant to fail a staged transaction at a swap. A `COPY` is a lone statement to its user, so it is translated instead: its old pieces stay as locks while
  their rows are made again, in key order.
- A simulated store never compacts, and a seed with many large commits ran for minutes. The simulation now stops at twelve.

## What it cost the cycle

Staging and stamps together, before any work on the cycle, were timed against `9659cb2` in three alternating runs on 32 cores, with 4 shards and 5 million rows. The cycle took 8.2, 8.2 and 8.7 s against
11.4, 9.4 and 11.6, and the merge's write p99 was 13.1, 12.2 and 15.0 ms against 12.2, 12.5 and 26.9. The host held up two of the release's runs and one of ours, so that shows no loss, and no gain.
