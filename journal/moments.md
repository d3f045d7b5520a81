# Cutting the change log at a time

## The problem

A restore needs "production as of 14:03:10" on every shard. The change log had only each leader's wall time. A transfer is logged on its two shards
at different times, so cutting both logs at one time keeps half of it, even with perfect clocks. Swaps and the slices of a large commit tear the same way.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Regular cuts, as for a paused branch | A cut holds commits across shards for up to 100 ms, and fails while a large commit drains. |
| Stamps that follow the wall clock, so that a time is a stamp | Needs no coordinator. But stamps never fall, so one clock that is a year ahead for a second spoils the next year. |
| A mark in the change log each second | Positions would move on an idle cluster, and a mirror handles each entry that is no commit as a step of its own. |
| **Each entry carries its stamp, and the mark is a value outside the log** | Chosen. |

Commits had stamps already, for [reading at one instant](one-instant.md). A *moment* is a stamp, a time, and for each shard a position after which no entry
has that stamp or a lower one. It takes three rounds, and no write waits for any:

1. *Look* finds the highest stamp, S. Whatever was acknowledged has at most S.
2. *Close* raises every shard above S, as a read would. That is the only log entry.
3. *Seal* is asked until no shard has a prepared transaction or an undrained large commit at or below S. It gives the positions.

A moment is not a prefix of a log. A transaction that was prepared at the close lands after later ones, and so do slices, so a reader filters by stamp.
That is safe for before-images, since such a transaction held its rows all the while.

The time is only a label, from one clock. We first meant to read it before *Look*, which promises "everything acknowledged before". But a failover can put seconds between
*Look* and *Close*, and someone who asks for the time before a wrong `DELETE` needs the opposite promise. So it is read after *Close*.

## Swaps

A swap has the stamp of its place, which differs between shards. Giving it one stamp would change the switch's protocol. Instead a moment counts only if every shard has one schema version
at *Look* and still has it at *Seal*, and none is between a swap and the rows that ride it. That also excludes a late commit that a swap has translated. It costs about one moment for each swap.

## Old logs

Each replica computes the change log's chained checksums itself. If the new code simply wrote the new header, a replica that replays the old release's Raft entries would get other checksums
than peers that had applied them before the upgrade. So the first leader logs `LogOrigins`, and entries before it keep the old format. They count as stamp 0, which is right, since no moment is older.
