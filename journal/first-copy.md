# What a first copy waits for

## The problem

[At full size](full-size.md) a first copy ran at 44 MB/s into a link of 284. The receiver was busy, but with compilers, a rehearsal and a second cold JVM, and the awaited work had the lowest rank on a machine with no writes to protect.

## What changed

- **Seeds stay in the node.** [Streaming them in the worker](copies.md) spared a node that has no production writes, and paid with a second JVM that compiled TLS in the idle class. Snapshots still use the worker.
- **Connections between nodes use BoringSSL**, which needs no compiler.
- **Large files go past the page cache at both ends.** A lender read its whole checkpoint through the cache before.
- **Lending is priced at 1 GB a processor-second** for 256 MB, and receiving at 384 MB for 128.
- **A branch machine of its own** warms its worker at the node's start, runs it just below the node, and puts off long tasks that nobody waits for.

## Measured

`scripts/first-copy`, on a quiet EPYC machine of 32 cores: one shard of 16 million rows (950 MB), 312 writes/s, TLS, cold branch nodes. Each production replica and the branch leader had two cores.
The two versions ran in turn, three times each. Two rigs shared the disk, with their copies 24 s apart. The branch phase includes about 1.7 s of commands.

| | 0.5.0 | Now |
| --- | --- | --- |
| Branch, s | 13.9, 13.6, 15.9 | 5.3, 5.1, 8.0* |
| The receiver's processor-seconds, with its worker and its feed | 22.4, 22.5, 22.1 | 8.0, 6.7, 11.3* |
| Of those, the threads that receive, write and check | not apart from the rehearsal | 3.2, 2.8, 5.5* |
| The lender's processor-seconds, with its writes | 6.7, 6.4, 6.8 | 3.4, 3.1, 3.5 + 2.4* |
| A small table's first answer, s | 3.6, 3.1, 2.9 | 2.5, 2.4, 2.6 |
| Write p99, idle; in the branch phase, ms | 6.6; 9.5, 7.0; 9.1, 7.9; 9.2 | 5.3; 8.9, 6.8; 9.2, 6.3; 10.8 |
| Alter, s | 14.3, 16.7, 12.8 | 9.2, 8.9, 14.8* |
| **The first lender held to 50 MB/s, the others to 170:** branch, s | 25.7, 27.2, 24.3 | 11.8, 11.3, and one lost to a race in the script |
| Its write p99, idle; in the branch phase | 7.1; 9.7, 6.7; 10.9, 6.6; 8.1 | 5.0; 9.6, 6.2; 8.9 |

\* This run asked a second lender, since its first second was slow. **That was a loss:** it took 1,163 MB for 950, and 2.2 s passed after its last byte, against 0.4 without a seam. Its slow alter was not traced.
A copy now asks only with 10 s left, and not with 5. That was not timed again.

So the upper rows show the changes of this entry together, and the lower ones add [the second lender](two-lenders.md), without which 50 MB/s means 19 s. The five changes were not timed apart.
In those two runs the slow lender sent 315 MB and the other 800, and the join with its seam took 2.4 and 2.8 s. All three mixes fitted. One more, on a busy machine, was followed by `branch verify`, which found every row equal.

**Writes feel the copy about as much as before, for less long, and that is over 1.25 times idle in both.** One early run on a busy, shared disk had a single write of 243 ms at the seed's end, which was not traced.

## What is left

- **A GB costs the receiver 3 processor-seconds, or 7 to 8 with everything,** where a bare program takes under 2. Compiling takes 2 to 3, mostly once. Of the 3, the network thread takes 1.7: it gathers each frame, and copies it to the heap.
- The seam is merged by one RocksDB thread after the last byte. It could be cut to one file, or begun earlier.
- Nothing has run at full size, or with three shards on one branch node, where putting off lesser tasks should matter most.

## The two riddles of the full-size run

Its logs cannot settle them, so these are likely causes only.

- *A shard at 23 MB/s from an idle lender.* Our baseline fell to 13 and to 0 MB/s from lenders with room, each time with a starved worker beside a rehearsal. The lender's budget can do it too: its floor bought 64 MB/s, and the brake multiplies that.
- *15 s after the last line.* That line may have been a change of lender, after which a table began again and nothing was logged. In our baseline a copy went on for 11 s after such a line. The join is no suspect: it takes 0.4 s.

"1 s left" came from dividing the bytes left by the mean pace of all shards since the start. The bar and the shards now go by the last seconds, and promise nothing while no bytes come.
