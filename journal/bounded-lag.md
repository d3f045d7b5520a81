# A follower's lag is bounded

## The problem

A branch shard goes on once its leader has built a table. A follower stalls at that entry until it has built the table too, and meanwhile sees none of the later ones. With a migration of 330 MB every 40 s,
on a machine that both clusters shared, two followers were behind for over four minutes, and the fault checker's `large` lane ended with `RECOVERS` broken. A stalled replica also trims none of its log.

The logs of a repeat showed two causes.

- **The rule that should have hurried them forgot its queue.** A replica that stalled a second time before it had caught up was to build at full priority. But "caught up" allows 10,000 entries,
  which was minutes of this log. So a look between two stalls cleared the rule, and the next build ran at the floor again: 43 and 46 s, against the leader's 11.
- **Nothing bounded the lag at any priority.** A follower that is slower than the migrations come builds every table in turn, even those that later entries drop.

## Options

| Option | For and against |
| --- | --- |
| Mend only the rule | It acts after the first slow build has ended, and leaves the second cause. |
| Make DDL wait until followers are at most one build behind | With a majority, the third replica is still unbounded. With all, one slow machine sets the pace of the cycle, and a broken one stops it. |
| Skip the builds of tables that are dropped later | An entry can make a shadow the source of other trees, or drop what it is built from. The store would need trees that exist and can never be complete. |
| Build at full priority whenever stalled | One shard's followers would take processors from another's leader in every `ALTER`. |
| Take a snapshot when two builds behind | Two small migrations would copy a shard of 190 GB. |
| **Ask the leader how much is queued, hurry for a queue, and take a snapshot when that is less work** | Taken. |

Each replica notes how many bytes its builds had read at every entry that needs trees. A follower that waits for a build asks its leader once a second for the bytes since that entry.

| The leader has since built | The follower |
| --- | --- |
| Up to half of what the follower waits for | Goes on at low priority |
| More | Builds at full priority, and for a minute after the queue is gone, so that it runs beside the leader in the next migration |
| Over twice the size of the leader's files | Fetches a snapshot, if its disk has room. Its builds go on at low priority, in case none comes |

So a follower owes at most its present build, twice its shard's size, and what arrives during one snapshot. The factor of two is a guess: a copied byte costs about what a built one does, but on two machines.
The marks are in memory. After a restart of the leader the count starts again, which delays a snapshot and no more. Production's replicas follow the same rule.

In the simulation, two machines take 10 s for each of eight builds that the third does at once. They were still at the second or third build 20 s after the last statement. Now they are level by then.

The `large` lane then held every rule in both of two runs, with 6 and 5 faults, where it had ended at its first. In one, a follower was 1.3 GB of builds behind and took a snapshot of 666 MB in 16 s.
The run that failed before them shared its cores with other work. The parts of the change were not timed apart.

## A fill that was taken for dead

[At full size](full-size.md) two followers fetched a snapshot for no known reason, on machines that were building. Elsewhere a follower sometimes logged a `NoSuchFileException` in its copy's folder, and then did the same.
One chain explains both. We found it by reading, and repeated its first steps in the simulation. We had no logs of the large run to check it against.

1. A fill gives way to awaited work, down to 2.6 MB/s for all the copies of a machine. A piece can then wait for over 3 s.
2. After 3 s without a piece, the copy gave its source up. Next came production's checkpoint, which is deleted once a majority has the seed, and then a snapshot.
3. A snapshot always ran at full priority, and to its end, even if the files began to arrive again.
4. The cancelled copy went on for some pieces in the folder that the next one had begun to use.

A copy that gives way now keeps a source that still answers. A snapshot that stands in for a seed has the seed's priority, and one that is no longer wanted stops. Fetches and deletions of one folder take turns.
A snapshot for a replica that cannot take the log stays awaited, on a branch too: until it comes, own writes are on two disks, and one more loss stops the shard.

## What failed

We first blamed the deferral of lesser work, whose two minutes began again at every gap in the work above it. That was a fault, and a gap now gives back only its own length. But the lane failed with that change alone.
