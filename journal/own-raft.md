# Our own Raft, and not SOFAJRaft

## The problem

The plan was SOFAJRaft, the cheapest of the maintained Java libraries that we had tried. Three things spoke against it:

- A whole shard leader should take 750 writes/s in a quarter of a core, and JRaft alone took more than that.
- The [restart gate](restart-gate.md) would have to refuse votes from inside its metadata storage.
- It has its own threads and clocks, so nothing above it could run in a seeded simulation.

Against that, a consensus bug loses data, and JRaft has years of use behind it. So both went behind one interface, and one
harness measured them. The JRaft adapter is in commit `db57d9f`, and `ef3fce4` removed it.

## Measurements

Three JVMs with ZGC and 1 GiB on one 32-core virtual machine, loopback, 200-byte commands synced to one shared disk, and an empty
state machine. Load is open loop at 750/s, in three 10 s windows after a warm-up. Both ran at the same time, beside other work.
Processor time includes the load generator. JRaft 1.4.1 used its own RPC, with sync, synced votes and checksums on, and a 250 ms
election timeout.

| | ours | JRaft |
| --- | --- | --- |
| Each replica pinned to one core: leader, % of it | 19-22 | 32-38 |
| Follower | 16 | 26-32 |
| Idle leader | 1.1 | 3.1 |
| p50 ms | 0.7-0.9 | 0.9-1.2 |
| p99 ms, by window | 3.3, 87, 6.2 | 3.4, 85, 8.0 |
| `kill -9` to the next commit, ms, 5 trials | 338-518 | 460-597 |
| Planned stop, ms between commits, 5 trials, cold successor | 140-198 | 109-213 |
| Not pinned, sized for two cores: leader, % of a core | 37-43 | 81-96 |

The tails say nothing about either: the 85 ms window hit both at once, so it was the machine.

Ours won on processor time, by less than expected, and it runs in the [simulation](simulation.md), which is what answers the
worry about bugs.

## Where the time goes

About 70% of our samples are in the kernel. One `fdatasync` of a preallocated file costs 40-100 µs of processor here, or 3-8% of a
core at 750/s. Waking a thread on another virtual core seems to cost as much, since pinning alone halves the total. So the
design counts wake-ups:

- The protocol has no thread. Its tasks run one at a time on whichever thread brings them: the network's, the disk's or the
  state machine's. Only the disk has a loop, so that a slow sync delays no heartbeat.
- Replicas exchange one-way messages, with no timer for each. A heartbeat names the last entry sent, which uncovers any loss.
- The leader syncs while it sends, and commits on two followers without waiting for itself.

`O_DIRECT` was tried in a small test, and its gain (70-123 µs against 79-133, with the sleep between writes) was inside the noise.
Syncing less often, or feeding the second follower in batches, would save more, but each pays with the tail, so neither was built.

## What the harness showed besides

- **Split votes.** Two of our first ten failovers took 748 and 903 ms, twice the others. Pre-vote does not separate two
  followers that time out together. With a tie-break by member order, none of the next ten took over 581 ms.
- **A planned restart is slow because of the JVM, not Raft.** On a real cluster writes paused for 225-400 ms, of which the
  election took 5-10. A class-loading log showed the successor meeting about 700 classes and lambdas for the first time, and a
  30 ms silence where it had to open a connection. Raft now keeps to one connection, and a shard node rehearses: at start it runs a
  throwaway shard through a few statements and a handover.

## A deleted segment that came back

One simulated seed in 10,000 found this, once an unrelated change had shifted its schedule. A deposed leader's unfinished entries filled a segment of their own, which the next
leader's log superseded. Its deletion was not synced. The fresh segment was then damaged and the power failed, so recovery took the old one for the log. The replica noticed the conflict and
asked for a snapshot, so nothing was lost, but it logged that its group had diverged. Superseded segments are now deleted durably before anything is appended.
