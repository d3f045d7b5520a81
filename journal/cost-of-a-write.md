# What a write and a loaded row cost the leader

## One row

The aim was 750 writes/s on a leader in a quarter of a core. Plans are encoded once and cached
compiled under their bytes, a statement and its commit are one request, and no request has a timer
of its own in the shard.

It was not met where we measured it. With one shard of three replicas on a 32-core virtual machine,
and `pgbench -M prepared -c 8 -R 750` updating single rows, the leader's process took 53%, 55% and 72%
of a core in three runs. In the median run that was 24% in the network threads, 22% in the shard's
loop and 10% in the log's disk thread.

The statement's own work is a small part. In a flight recording, finding, locking and
changing the row was 21 of 338 samples. Under `perf`, on a busy machine, half of all samples were in
the kernel, most of those in switching tasks: a write wakes a thread about eight times. What is left
to gain is in fewer hand-offs between the network, the loop and the disk thread.

## A load

Stack samples of a leader during `COPY` were mostly in the lookup that proves each new key absent. A
load's keys mostly fall in one gap between existing rows, so `CommittedRows` seeks once to the end of
the gap, and falls back to lookups when gaps go unused. Locks also got a hash under which
neighbouring keys do not collide.

| a million rows, in `COPY`s of 20,000; one run each on a busy machine | leader's loop | follower's loop | difference |
| --- | --- | --- | --- |
| before | 7.2 s | 4.1 s | 3.2 s |
| after | 6.6 s | 4.5 s | 2.2 s |

The rest is applying the commit, which every replica does.
