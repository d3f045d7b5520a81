# Bugs found by faults

[The checker](../docs/guarantees.md) was written from the promises and the docs, apart from the product's code.

## How it decides

Two things make a history hard to check: a commit whose outcome is unknown, and finding the order of writes. A general
search for a linearization grows exponentially with unknown outcomes on a hot key. So the rows carry the answer. Each
write raises a version and puts its id at the front of a trail of the last twelve, and any later read then says which
writes happened and in what order. Values are still computed only from what clients sent, and the order is checked
against real time and against commit positions.

The schema is read off the rows in the same way. Every merge redefines one generated column to end in the merge's number,
so each row shows its schema, and prepared statements keep one shape across swaps.

## In the product

| Seen | Fault | Cause | Fix |
| --- | --- | --- | --- |
| A branch replica never caught up: "cannot apply the command after index 9 yet" | Empty disk, after the mirror had been seeded a second time | It replayed the start and the adoption of the first seed in one batch. The adoption was noted before the copy existed, so when no source held the files it waited instead of fetching a snapshot. | The copy sees that its adoption is due |
| `branch verify` exited 1 with every node up | None at the time: a shard went back to its preferred leader, 10 s after a restart | The old leader dropped the view that was being compared | The shard is verified afresh |
| A plain `SELECT` failed with `40001` | The same return, on a branch shard | Cursors belonged to the leader's term, though their snapshot outlived it | They belong to the replica, and finish there |
| One full disk of three failed 132 writes in 5 s | Full disk on a production leader | The leader looked only at its own disk | It hands over to a replica with room. A disk that fills at once still fails writes for a moment. |

None of these lost a write or gave a wrong row. Two came from the step after recovery, when leaders move back, which no
test of a single failover reaches.

## In the checker

- **It never reached the bulk builder.** With 3,000 accounts every table took the path for under 5,000 rows. We noticed
  only because faults aimed at `build.ingested` were reported as missed. Hence the idle rows, and the rule that a missed
  aim is printed and not counted. Two more steps were missed until the large table had a unique index and a swap was
  abandoned on purpose.
- **It was stricter than the interface.** It allowed `40001` in an open transaction only during a fault or a swap, but the
  return of a leader ends open transactions too. It now allows that one error for 15 s after a fault in production.
- **It misdated lost connections.** An idle connection learns of its gateway's death at its next use, after the fault has
  ended. The error now dates from that connection's last answer.
- **TLS made it too slow.** With ordinary addresses in the namespaces, each command spent about 2 s of CPU, and on a busy
  machine one fault took 40 s or more. Routed loopback addresses keep the partitions and drop the handshakes.

## Power loss on one machine

`kill -9` keeps the page cache, so it cannot find a missing sync. Each node therefore has an ext4 image, mounted through a
loop device. Its unsynced writes sit in the cache above the device, so a copy of the image holds what a power cut would
leave. With the log's sync removed, one such cut lost production's tables, which shows that the writes are really dropped.
