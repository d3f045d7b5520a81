# Fewer steps in a write

## The problem

A leader spent 522 µs on an `UPDATE` at 750 a second, where PostgreSQL spends 312, and the aim was 250. [An earlier look](cost-of-a-write.md) found no hot spot, so this one counted steps.

| a write on a leader of three | cannot be avoided | before | share of its profile | now |
| --- | --- | --- | --- | --- |
| packets with data | 4: the request, the answer, and one follower's round trip | 6 | 13%, with the next row | 6 |
| packets that only acknowledge | 0 | 2 | | none needed; not counted again |
| syncs | 0, if two followers sync | 1 | 20%, with its thread | one in 10 ms, while followers keep in step |
| switches of thread | 2 | 5.4 to 5.8 | 10% in the waits | 3.3 to 3.9 |
| reads of the store | 1 | 1 | 8% | 1 |
| keys written | 3: row, change log, receipt | 6, with a header, a tail and a tally | 7% | 6 |
| encoding and decoding | | | 8% | less |

The profile is from a busy machine, and 45% of it was in the kernel. By those shares, the packets, waits and store calls alone come to about 200 µs. Most of the rest is Java, which probably runs on cold caches.

## What changed

Three alternating runs of `scripts/write-cost` on a 32-core machine, with two cores for each process and three windows each:

| | before (`0599a59`) | after (`4dd4062`) |
| --- | --- | --- |
| leader, µs a write | 482 to 618 | 399 to 439 |
| follower | 276 to 356 | 257 to 305 |
| gateway | 275 to 346 | 259 to 281 |
| p99, ms | 4.2 to 11.3 | 3.3 to 5.7 |
| saturated, writes a second | 9,500 to 12,600 | 10,000 to 12,900 |

The host held up the earlier commit's runs more, so the gain is nearer 20% than the 26% of the medians. The changes were timed only together; the shares above are all that is known of each.

**A follower answers on its leader's connection.** Each node had sent on a connection of its own, so TCP had no data with which to carry its acknowledgements. `ss` showed one bare
acknowledgement for every two messages, in each direction.

**A leader syncs lazily while its followers keep in step.** The earlier look rejected this, because each commit would wait for the slower follower. But both followers answer anyway, so the
leader can watch the gap between them at no cost, and be lazy only after 128 gaps in a row under 2 ms. If a share p of gaps is longer, at most p(1-p)^128 of commits meet one, which is under 0.3%. It
gains nothing on machines that are sick or busy, which is also where it would harm the tail. It has not been timed across machines.

**Records are taken apart by generated classes.** The profile showed `Class.cast` and `Unsafe.allocateInstance` as real calls. Our reading is that `PerMethodTrapLimit=0`, which
[shards need](jvm-pauses-and-cold-starts.md#the-compiler), also turns off the intrinsics that method handles rely on.

**Smaller ones.** Each space of a write buffer remembers where its last key went. Production's collector no longer marks the whole heap ahead of need, which on small machines had cost half a core-second about every minute.

## Not done

| option | why not |
| --- | --- |
| Send to one follower at once, and to the other in batches | It removes two more packets and most of one follower's work, but has the same cost in the tail, and cannot be combined with a lazy leader. |
| Acknowledge before the store is written, and write 16 commits at once | At most 7%. Every read would have to look through the open batch, and a failed write would come after its answer. |
| A Bloom filter in each write buffer | At most 3%, and each family of each store would allocate one even when empty. |

A later profile, on a busy machine and at 430 to 500 µs a write, found no further step to remove. The leader's thread woke about as often as it must, and the time was 30% in the kernel,
18% in RocksDB, 40% in compiled Java and 8% in the JVM itself. No Java method had 1%. The kernel and RocksDB alone are over 200 µs, so 250 needs fewer packets or fewer keys, which are the options above.

## What it cost elsewhere

Six alternating runs of `bench --shards 4 --rows 3000000` on 16 cores, the first three beside other work:

| | before | after |
| --- | --- | --- |
| the cycle, s | 9.1 to 10.5 | 5.9 to 6.7 |
| write p99 in the merge, ms | 8.1 to 10.3 | 8.6 to 15.0 |
| settled, s | 22 to 30 | 14 once, and **42 to 51** five times |

Neither change was expected. The settling was [traced later](settling.md). The first branch went from 2.7 s to 1.0, perhaps because the budget now sees quicker syncs. In the slow runs, the branch nodes still held
their old trees long after the swap, with no build and no trash, and one log showed 31 s between the last build and the end. At `e15fe2a` it happened in one run of three.

## A gateway's first minute

A restarted gateway's first clients waited while its code was linked and interpreted. It now runs 600 statements through a throwaway gateway before it listens, over JDBC, against a shard that only
gives fixed answers. Real throwaway shards would have loaded RocksDB and a shard's code into every gateway.

| its first 20 s at 750 writes/s | before | after |
| --- | --- | --- |
| p99, ms | 17.7, 6.6, 101 | 4.9, 5.4, 5.4 |
| slowest write, ms | 146, 132, 187 | 18, 19, 22 |

It starts later by the rehearsal's length, which was not timed on a quiet machine. The JDK's ahead-of-time cache was not tried again: [on nodes](warming-followers.md#options) it had
not shortened a warm-up, since it holds no compiled code. So the rehearsals stay.
