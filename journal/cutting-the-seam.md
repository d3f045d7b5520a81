# Cutting the seam

## The problem

[At full size](full-size-after-the-first-changes.md) a seed [from two lenders](two-lenders.md) was whole 5 to 7 s after its last byte. RocksDB merged the two bottom files that overlapped, 128 MB entry by entry on one thread.
And a table could not be mixed at all if a file with unnumbered entries lay on others. A load of rising keys leaves such files: with nothing below them, entries lose their numbers in upper levels too, and a later compaction joins them with updates that span the table.

Both have one cause. RocksDB's iterator takes an entry with sequence number zero for its key's last, so no key may have two. The mix let the lenders' files overlap, and then mended the overlap where it could.

## Options

Only the last was built.

| Option | For and against |
| --- | --- |
| Merge the seam while files still come | The seam must be fixed before the speeds are known, and its 4 processor-seconds come out of the copy's |
| Leave the overlap to later compactions, and have scans drop doubles | Work put off, and a guard in every scan |
| Give one file a global sequence number | Two versions of a key in that file would get the same number |
| Append a shorter index to a file in place | Copies no data. But it changes a file that is needed whole if the mix fails, and keeps dead bytes |
| **Cut every file that lies across one key** | Copies half a file for each level of each lender, block by block |

## Why the files fit

The earlier checkpoint gives all keys below the seam, and the later one the rest. The two parts share no key, so every file keeps its level, and it does not matter which entries have numbers.

The join needs the later checkpoint's value of each key that was written between the two, on both sides of the seam. So each lender's *top* goes in whole, the later one's last: its newest files of level 0, as far as all their entries have numbers.
What a top says of a key is that key's latest value or nothing, so it agrees with the other lender wherever the key was not written in between. Verification is [as before](two-lenders.md#verification).

A cut writes anew only the block that holds the seam. It unpacks the others only to count their entries, since a compaction fails unless it reads as many as the file's properties say. The filter is copied whole.

A file is now of use as soon as it is here. It used to need every newer file that overlapped it, also beyond the seam.

## Tests

`TwoLendersTest` now also makes files without numbers in levels 0, 4 and 5. It failed on each of three planted bugs: a count of entries that is one too high, cuts in the bottom level alone, and unnumbered files in a top.
The last went unnoticed at first. Entries of level 0 lose their numbers only in a family that has no other level, which the test had never made.

## What is left

Two lenders still send 8 to 16% more than one: a second top, the far side of each file that is cut, and the files under way when they meet.
The last part, about 100 MB, could be saved by not starting a file that the other lender is about to cover. But then a quick lender would wait for a slow one. That was not built.
