# What a copy costs

## The problem

Receiving a row of 66 bytes over TLS had been measured at 0.62 µs, and 0.09 in a prototype. All of it was in the node, beside writes. On twelve shards seeds came at 43 to 123 MB/s,
which is what the budget's grant of a third to one processor buys at 128 MB/s.

## What we measured

859 MB of the standard table's files went between two JVMs with a node's main options, over TLS on loopback, three times in a row, with the check of every block. It was on four cores of a busy EPYC virtual machine.
The figures are all threads' processor time in µs for 66 bytes, of the first copy and of the third.

| The receiver uses | Its node | Its worker | The lender | MB/s |
| --- | --- | --- | --- | --- |
| Calls of the transport, as before | 0.41; 0.18 | | 0.27; 0.10 | 234; 473 |
| A blocking socket for each file, in the node, with direct writes | 0.41; 0.27 | | 0.59; 0.15 | 194; 364 |
| That, in the worker | 0.14; 0.09 | 0.62; 0.22 | 0.57; 0.17 | 140; 276 |
| And kept connections, buffered reads below TLS, and our own check past the page cache | 0.09; 0.05 | 0.37; 0.11 | 0.35; 0.13 | 181; 310 |
| And pieces of 512 KB for 248 (not kept) | not known; 0.05 | 0.42; 0.13 | 0.34; 0.12 | 170; 280 |
| **With the check in the worker too** | **0.07; 0.03** | **0.47; 0.15** | 0.42; 0.13 | 174; 334 |
| And the lender's frames handed to TLS from the heap (`7eccce0b`, reverted) | 0.07; 0.03 | 0.45; 0.16 | 0.35; 0.12 | 178; 327 |

So the node does a sixth of what it did. **The sum has not fallen**, and a cold copy costs more, since a second JVM compiles TLS. By `openssl speed` and `dd` the floor is about 0.07: 0.02 to decrypt, 0.02 to write, 0.01 to read back, and
by estimate 0.02 for the socket and checksums. The worker's task threads take 0.087 to receive and 0.03 to check.

## Wrong guesses

- *The transport's copying of buffers made the 0.62.* Warm, the old path took 0.18 here. The rest is the compiler, whatever the path.
- *A handshake for each file is cheap.* Compiling its code doubled the lender's cost of a first copy. A connection now stays for 5 s.
- *Direct writes save time.* With RocksDB's check they lost it again, since that read the file into the page cache, for 0.075. Our own takes 0.025, and runs in the worker.
- *Every copy should use the worker.* A cold one made a first branch of 560 MB take 6.9 and 7.5 s, against 4.3 and 5.3. It now takes over only past 512 MB for a shard.

A stream takes none of the worker's places for tasks, or a slow lender would keep builds from running. A copy that nobody waits for stays in the node, where it is slow and cheap.

Lending takes 2 ms a MB once warm, and was priced at 8. It is now priced at 4, which leaves the disk its share. That alone took the branch of 560 MB from 5.1 and 6.6 s to 4.3 and 5.3, with a write p99 of 12 and 18 ms before, and 16 and 17 after.

## Two lenders, and tables in the order of demand: not built

Replicas compact apart, so two lenders share no file. Each could lend whole [families](own-families.md), if both checkpoint at one logged position. That does nothing for a database with one dominant table.
Splitting a family by key needs RocksDB's clip, which as we read it compacts the whole family. No clip is needed in principle: all upper files of both lenders, over any bottom files that cover the keys, give each key's
highest sequence number to its true value. But RocksDB reads by level and not by number, and imports only parts that do not overlap.

## What held for a second reader

One table of 680 MB went over encrypted connections, under writes. A seed was right though its worker was stopped for 5 s. So was a replica's move, though its worker and then its node were killed.
A flipped bit in the lender's file ended the next seed, and the lender reported its damage. The machine was full, so the node often did the worker's tasks. No simulation or fault test has a stream yet.
