# A replica that lends damaged files

## The problem

A transfer's checksums cover only the wire. Seeds were checked block by block, but Raft snapshots were not, so a leader with
one bad block gave it to each follower that fetched, and one damaged disk became two. A lender never learned of its damage. With
one replica, a mirror copied the same bad seed for ever.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| Who checks | The copier always, and the lender only after a complaint | The lender before each loan: a second full read on production for every seed, and blind to the copier's disk |
| Whose word counts | The lender's own reading, of a fresh checkpoint | The copier's: one bad disk would empty its sound peers in turn, and a branch's read-only credential could make production discard data. The lent checkpoint may have expired by then |
| When the lender gives up its state | When a leader has offered it a snapshot | At once, as after a failed read: creating a branch would stop a shard of one replica, or of three that share a bad block |
| Where the empty follower turns | To the next leader, since the damaged one hands over | To any follower: only a leader knows that its state has not diverged |
| What ends the seed's retries | A damaged replica refuses to lend | A count in the mirror, which a new leader forgets and which would go on refusing after a repair |

The check of a large snapshot can outlast its 30 s lease, which also pins the log after it. So the copier renews the lease meanwhile.

## What the tests found

- RocksDB's Java call that lists column families returns an empty list for a damaged manifest, and no error.
- Under a steady 1% loss of messages, one seed in 200 lost two reads of a file in a row, and each cost its 20 s timeout. We first
  blamed the test, for asking for progress while faults went on. But the stall was real, and a late piece is now asked for again
  after 2 s.

## A full disk that bounced the lead

One run showed three changes of leader in 0.6 s around a full disk. Its logs were gone, so we looked for every way to get there.

| way | seeds of 200 that show it | fix |
| --- | --- | --- |
| The successor needs over 100 ms to commit its first entry, counts itself in trouble, and hands over to the peer that has applied most: its predecessor, which hands over again | 148, with syncs of 130 ms | A leader never escapes to a peer that is less fit than itself |
| After a restart, the preferred leader's head start cancels its delay for being short | 5 of the 105 that have a preferred leader | Only a fit replica gets the head start |
| Equal disks fill together, but each is looked at every 500 ms, so the lead passes to peers that do not know yet | from reading | A replica looks at its disk when a peer says that it is short |

The first gives exactly three changes.

## A store that never resumed

After a flush met a full disk, RocksDB refused every write with the same error, 4 minutes after the room was back. It is meant to
resume by itself, and we did not find out why it did not. Its Java interface has no call for it.

| option | against it |
| --- | --- |
| Fetch a snapshot | Copies the whole shard, and needs a sound peer, where equal disks fill together |
| End the process | Stops the node's other shards, needs a supervisor, and several restarts at once wait at the gate |
| Close the store and open it again | If the opening fails, the shard is left with no store at all |
| Link its last flush into a new folder, install that like a snapshot, and replay the log (chosen) | Builds start over |

## Damage in leftovers

The test of a lone replica damages every large file just after a load, and expects writes to go on. It failed once after moments began to hold snapshots for 6 s. A listing of the store then showed
four large files for ten seconds after the restart: the rows, the log, the staged commit and the table's copy from before its move. The last two are compacted away, and a compaction that
meets damage interrupts a lone replica's writes, as the manual says. So the test now waits until only the first two are left, and asserts what it did before.

Two things remain. The replica called itself settled for five seconds while those leftovers were still on its disk. And a lone replica could work on if it stopped compacting once it knew of damage.
That was not built, since a passing read error must not leave a store that never compacts.
