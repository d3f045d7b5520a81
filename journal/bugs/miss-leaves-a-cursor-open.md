# A miss on a cold branch shard left a cursor open for good

**Found by** an independent, model-run test before 0.6.0, on a trial build that forced misses and listed the cursors that outlived them. No release had it.

**Cause.** Each write on a branch counts its table's clashes [from memory](../no-disk-on-the-loop.md). The search opened a cursor on production's index and took its first step in a constructor.
A miss there came before anything could close it, so its snapshot held old files and versions until a restart. Five minutes of mixed work left nine.

**Fix.** The first step waits for the first value.

**Tests.** None holds it. The simulated cold store also misses as a cursor is opened, which RocksDB never does, and that leaves views open in `Reading.cursor` and `OverlaidReader`. So a simulation cannot yet demand that none stays open.
