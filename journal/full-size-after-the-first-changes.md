# The cycle at full size, after the first changes of 0.6.0

## The questions

A rehearsal on 16 machines, with three shards of the full size, asks two things. Do the measuring scripts work across machines? And what do a merge's first 4 s and its swap's 2 s wait for, on cold machines of two cores that are 3 ms apart?

The run on the reference layout then asks what one machine cannot answer. What does the slowest of 48 shards now wait for in each phase? Do writes keep their limits at 35,000 a second, now that a handover is cheap? Where does the cluster give way?

## The rehearsal

It ran `eb0380bd`, which has the cheap handover and the two lenders, and neither the new builder nor branches without copies. Each row is one run. The rows were not checked.

| Seconds | Branch | Alter | Merge | Swap | Writes over 300 ms |
| --- | --- | --- | --- | --- | --- |
| Cold, at 312 writes a second a shard. By our mistake, a bulk load still ran for the first 40 s | 112 | 98 | 37 | 0.5 | Not known |
| The undoing, with cold branch nodes | 35 | 55 | 37 | 0.4 | 10 of 260,000 |
| The standard change, warm, at the peak's 730 | 43 | 57 | 48 | 1.0 | 20 |

- **The scripts work across machines.** Their limit for the copy is too high once a revert keeps an old table, since the seed's size then counts that too.
- **A merge's first 4 s** are 1.2 s of three commands on a cold catalog, and a flush of 0.5 to 3.5 s. [That flush, and the copy's tail,](the-join-and-the-flush.md) were mended. The swap took under a second.
- **A warm receiver takes 230 to 245 MB/s** from two lenders, and a cold one 70 to 180, with a fifth of its machine in the compilers. Half of a copy's processor time is the tunnel's.
- **One disk in nine bound a build,** and a loan before it: its machine waited for it for up to 1.5 cores.
- **A seventh of a leader's time went into stack traces,** since RocksDB's lookup throws when it may not leave the cache. No run on one machine had a table so much larger than the cache.
- After a mix of two lenders, one follower of each shard copies the whole table from production again. That falls into the merge, and on a replica that is building.
