# The upgrade from 0.3.0 converts a branch's hidden rows in one step

**Found by:** The project's own records. It is still open.

**How it shows.** With 400,000 deleted rows under a key of the branch's own, the branch first answered 61 s after the start, on an overloaded machine. A million took 73 s on a quiet one. The script of this name shows it.

**Cause.** One entry of the log rewrites every hidden key, and a node does that twice: in its trial on a copy, and then for real. Of 148 samples of the shard's thread, 99 were in single reads of RocksDB:

| read | samples |
| --- | --- |
| the earlier value, for the undo log of a batch that spills | 35 |
| production's row, for its key on the branch | 26 |
| the same row again, to compare that key with the noted one | 19 |
| whether the new key is hidden already | 16 |
| whether the row is a misfit | 3 |

**What failed.** A trial build left out the first, third and last of these, though the first two of those are needed. The step took 13 s of processor time in place of 25, in one run of each.
So no one read is the cause, and the step stays linear in the rows. Only splitting it would end the silence, and 0.4.0 has fixed that one entry does it all. Nothing was changed.
