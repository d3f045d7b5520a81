# The restart gate belongs to the replica that restarted

## The problem

Raft assumes that a disk remembers. One restored from an image, or replaced, breaks that in three ways:

1. It forgot entries that it acknowledged, so it can elect a leader that lacks them.
2. It forgot a term, so it can help a deposed leader commit.
3. The leader still counts the entries that it acknowledged before.

Nothing on the disk can tell, so every start has to be treated as one of these.

## Options

| option | why not |
| --- | --- |
| A boot counter kept on another node | Misses a rollback within one boot, and puts that node on every restart's path |
| The leader admits the replica after a round of heartbeats | Needs a second mechanism for a full restart, when there is no leader, and state in the leader for each life of each follower |
| The replica asks its peers itself | Built |

With three replicas, "a majority without this one" and "every peer" are the same two peers. So one exchange serves both: the
highest term that they report covers (2), and the best log, the *floor*, covers (1). For (3), every heartbeat names the last entry
sent; a replica that lacks it says so, and the leader lowers its count. The price is that a replica which cannot reach the other
follower stays out, even while it can reach the leader.

## What the first design missed

These came from trying to write down why it is safe.

- **The floor can be unreachable.** It may rest on a leader's unsynced tail, which that leader then loses. So a replica that
  has no leader asks again every second, and the newer answers replace the older.
- **Answers can straddle a crash.** Peer A answers, then receives an entry from B, then B crashes, loses it and answers. Neither
  answer shows the entry. So a report carries a number that changes at each restart, and a new one starts the round over.
- **With five replicas, a vote can be in flight.** A voter loses its disk and is cleared by three peers that have not heard of
  the election, which its old vote then wins. Tracking every replica's restarts in every vote would close that. Asking the voters
  a second time does too, in ten lines, and groups of three skip it.
- **A stop token must have one holder.** With two, a restart can spend it at one, and a restored image at the other. It also
  reaches the disk only after the holder has confirmed it.

## What the simulation found

- **A deadlock after damage**, in 3 of the first 500 seeds. A new leader refused to lend a checkpoint beyond its commit index,
  which it could not advance until a follower had the checkpoint. What a leader has applied is committed, so that was the wrong
  bound. A follower whose log is short but whose state is not now needs no snapshot at all.
- **A group that never recovered**, in 9 of about 47,000. One counter timed both the leader's silence and the election, so each failed
  attempt made the dead leader look alive, and the replica never asked its peers again.
- **A false alarm of divergence**, in 1 of 5,000. A crash between installing a snapshot and restarting the log left a state
  that the log contradicted. The ballot now records the snapshot's position first. Our first guess at this seed, a batch still
  on its way to the state machine, was wrong, though that race was real and is closed too.
- **A gap that passed for trimming**, in 1 of 30,000. With the oldest segment's header damaged, recovery kept the later
  segments, took their base as committed, and won an election with a log that it could neither apply nor pass on.
- **A dropped suffix that came back**, at seed 9992. A suffix was dropped only by starting a new segment. When that segment's
  header was damaged, recovery found the old entries again, and they contradicted the state. No write was lost, but the replica
  threw its state away. The suffix is now erased first.
- Two failures were the test's own. It let two replicas discard their state 21 ms apart and then wiped the third. And it expected
  a replica that came back by stop token to know of terms in which it had taken no part.

## Why a lost holder of the token still stops the group

If X stops cleanly, and the holder A is lost before X is back, X and B wait although both are sound. No rule can end that wait safely.
Suppose X could go on with either peer alone, and take two runs:

1. X stops, A is lost, and X starts.
2. X stops, and its disk is copied. B is cut off. X starts, and commits with A. Then A goes down, X starts from the copy, and B is back.

X and B hold the same bytes in both, and have heard the same messages. Going on is right in the first, and in the second loses acknowledged writes, with only one disk put back.
A clock cannot tell them apart, since the second run takes only seconds. Only state outside all three disks could, such as a counter of starts in the catalog,
and production must restart while the catalog is down. So the wait stays, and the operator's override is the way out.
