# A seed from two lenders at once

## The problem

[At full size](full-size.md) the links into a branch machine gave 172 MB/s from one sender in the median, 53 from the slowest, and at least 213 from three. A cycle waits for its slowest shard, so one lender means 35 s for 1.87 GB.
The trial that was to find a better lender changed 22 of 48, mostly by comparing two speeds that a busy receiver had set, and each change began a table again. In our baseline it left a lender at "13 MB/s" for one at "19", after both had read 59.

Replicas compact apart, so they share no file. [Three](one-copy.md) [earlier](copies.md) [entries](tables-by-demand.md) gave up at that.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | For and against |
| --- | --- |
| Race whole tables, and rest the loser | Gives the better speed and not the sum. Two equal lenders halve a busy receiver's speed until one is stopped, and stopping one is the trial again |
| Lenders build fresh files for key ranges, with a tally each | The cleanest, and verifies more. But it costs production 15 to 25 processor-seconds a shard, and as much disk again |
| Clip each lender's family at a key | RocksDB's clip compacts the whole family |
| Checkpoints at one logged position | Needs a command in production's log that a branch's read-only credential sets off. It turned out not to be needed |
| **Stack whole files of both** | No new message, no work for production but a flush, and no speeds to compare |

## Why whole files fit together

The seam has since been [cut](cutting-the-seam.md), and only each lender's newest files are still stacked.

Call a file *usable* if it has come, and so has every newer file of its lender that overlaps it. For any key, a lender's usable files then hold its newest versions or none. If one lender has no unusable file at a key, it has that key's true value, or truly none.
So the topmost version is true in any stack that keeps each lender's order, and so is the one with the highest sequence number, though the two replicas number apart. A compaction merges neighbours in the stack, which keeps both facts.

That holds for keys that were not written between the two checkpoints. The [join](tables-by-demand.md) overwrites all others anyway.

The first lender sends from the lowest key up and the second from the highest down, and the copy ends when their gaps no longer overlap. Nothing is handed out, so nothing can be held up by a slow lender: the other simply goes on over its files.
RocksDB's Java interface imports only whole families, so we read the lenders' manifests and write one of our own. Its records are copied as they are, and RocksDB so checks each file's size and identity as before.

## Verification

Every block is checked as before. The tally is the hard part: the join takes the lender's recorded tally, corrects it for each key that the feed has changed, and must arrive at the log's.
That needs the *later* checkpoint's value of each such key. Those that differ between the two were written in the seconds in between, and so lie in the later one's top level. That level must come whole, goes on top, and nothing is compacted until the join has ended.
The log's tally starts from the first checkpoint's, so the check ties both lenders to the log. One lender was never compared with another.

This is why a mix is always of the first checkpoint and one other. If the check fails, as when the later lender has compacted in between, nothing is deleted or blamed, and both go on until one has the whole table.

## What went wrong

- **Our proof missed a shortcut in RocksDB.** Its iterator takes an entry with sequence number zero for its key's last, and the bottom files of both lenders have such entries. The generated test's first run returned 113 of 1,000 rows twice.
  Bottom files that the other lender covers are now left out, and those that still overlap, as a rule two, are merged before the import.
- Our own merge of files hid *both* of two versions with equal numbers, if it compared them twice. That could not happen within one replica. We found it by reading. Release 0.5.0 has that code and could get a mix in a snapshot, so a cluster at version 6 keeps to one lender.
- A checkpoint is of use only once the feed has reached it, and a pause holds the feed until the seed is secured. So a second lender waits for the feed, and not the other way round.
- A lender that failed kept its files while a second had joined, and for good if any table was landing. An existing simulation caught that. It now leaves when another joins.
- A second reader's lenders had tiny write buffers, and so compacted between their checkpoints. Five of six mixes fell back to one lender, and every row was right. Very heavy writes may do the same.

## Measured

The figures are [with the other changes](first-copy.md).

## What it costs, and what is left

- Both lenders send their top level and a part of the next, and the files under way at the meeting are lost. So a receiver that is itself the limit loses by it, and a copy with under 10 s left asks nobody.
- The leader then lacks the first checkpoint's whole table, so followers [take its snapshot](filling-from-the-leader.md). At first one of them copied that table from production again.
- Production's leader never joins, since at the peak it needs half of its machine. Two slow followers are still slow.
- Two later checkpoints do not mix, and neither do replicas that keep a tree in other slots, or whose files delete ranges. They race.
- The head, and all of a later seed, come from one lender, which is now left only when it fails.
