# Outages that Raft does not see, and handovers that it does not explain

## Faults that cost more than a crash

Killing a leader held writes for under half a second. Yet the [checker](../docs/guarantees.md) saw 2.1 s for one cut link, and
4.9 s for one frozen thread. In both faults the leader still exchanges heartbeats with its followers, so nothing replaced it, and
writes waited for as long as the fault lasted.

**A cut link** between two shards' leaders stops their common commits, with their locks held. One between a gateway and a leader
stops that gateway. Asking the leader to step down would let any one badly connected node move leaders about. So when a request
is slow, the router knocks at the leader, whose network thread answers at once. After 250 ms of silence it knocks by way of each
follower, and sends its requests through the first that gets an answer. The leader checks the first sender's credential.

**A stuck loop** must be told from a busy one. A limit on a task's length would depose a leader in the middle of a 64 MB commit,
and again on each retry, and would fire on any starved machine. So the test is whether the task's thread uses the processor: under
5% for six ticks means that it waits for a disk or a lock. A loop that spins for ever is not caught.

**A full disk** made the leader refuse commits until it had handed over. They now wait for the successor, for up to 2 s.

**A deaf leader**, whose port is blocked, held writes for 1.3 s. Its own connections still carried heartbeats, and the answers
travel on the followers' connections. So it was replaced only after it had resigned, at 1 s. Resigning sooner, or inviting a follower,
would depose a sound leader whenever its followers pause. Instead it falls silent after 250 ms. Followers that run then elect another,
and those that paused have counted no ticks, and answer. Five such faults on a busy machine then held writes for 513 to 815 ms,
where five kills of a leader took 351 to 416 ms.

## The pause of a planned restart

In a handover, the old leader's last moment and the new one's first are 2 to 12 ms apart. The rest of the pause was elsewhere:

| cause | change |
| --- | --- |
| New transactions were held for up to 50 ms while old ones finished | They are [saved](saved-transactions.md), and nothing is held |
| Gateways looked for the new leader every 20 ms, on a connection that they first had to open | The question waits at each replica until it leads, on the connection that is kept open |
| The successor had no connections with the other leaders. A class-loading log, on a saturated machine, showed 115 ms of silence after its first call | Followers connect before the handover. Keeping all 144 nodes of a cluster connected would cost pings for ever. [That was the wrong saving](handshakes-at-failover.md) |
| The same log showed the commit across shards being linked | The [rehearsal](jvm-pauses-and-cold-starts.md) has two shards, and repeats statements for up to 1 s so that they are compiled |

We measured the four changes together, one run before and one after, with the method in [replication](measurements-of-features.md#outages).

| longest write, ms | before | after |
| --- | --- | --- |
| 4 clean stops: single rows | 38-74 | 20-45 |
| 4 clean stops: transactions | 82-205 | 30-67 |
| 6 returns to the preferred leader: transactions | 100-184 | 20-82 |
| 2 kills and a freeze | 359-537 | 344-372 |

Our first two runs showed pauses of 0.6 to 6 s. They said nothing of the handover: the cores were saturated, and writes were as
slow between the restarts.

A search for fixed waits, by reading and by timing 1,800 simulated changes of leader, found three, all in the router:

| wait | change |
| --- | --- |
| A call that was redirected three times waited up to 20 ms, with no question out to the replicas | It asks them at once |
| An idle route kept the old leader. If that node was starting again and slow to refuse, the call lost 100 ms. This is inferred: the simulation has no cold start | The leaders that a successor greets ask who takes over |
| A leader crashed without resetting its connections, and was elected again. A `COMMIT` that it had lost was repeated only after 2 s | Once a leader says that it does not lead, what was sent to it before is repeated |

A cut's hold ends by itself after 90 ms, and the commit across shards waits only for the router.

## The slack under 300 ms

One merge reported a block of 305 ms, in a run that froze shards in the middle of the swap. No deadline helps there: once the swap
is in the log, a commit cannot go ahead of it. But the sum was too tight without a fault as well. A write could wait 220 ms for a
decision, and then for the swap's entry, which has taken 126 ms on a busy machine. The first wait is now 170 ms.
