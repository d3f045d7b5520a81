# A commit across shards is decided in one round, and acknowledged after two

## The problem

A transaction on two shards took three Raft rounds in a row before its acknowledgement. On 48 shards one write in twenty is such a transaction, so they set the p99.
A row that every transfer updates took 220 to 264 a second, and its queue caused most of the slow writes in the fault runs.

## The roofline

A transfer needs one round trip from the client for each of its statements, and one majority sync on each shard. The syncs can overlap.
A hot row can take one transfer for each span that its lock is held. PostgreSQL's semantics hold it from the `UPDATE` until `COMMIT` arrives, so the floor is
one round trip from the shard to the client if the row is updated last, and two if it is first.

From the table below, a statement's round trip costs about 0.65 ms on one machine, and waiting for another shard's vote about 1.4 ms. So 1,000 a second cannot be had with any Raft round
inside the lock. Passing it on "as soon as the outcome is certain", which was the plan, ends near 420.

## Who collects the votes

| option | round trips | verdict |
| --- | --- | --- |
| A shard decides after the others have prepared | 5 or 6 | [What we had](commits.md#across-shards). |
| A shard asks for all votes at once | 3 | One more hop than needed, on the path that sets the p99. Not built. |
| Every shard sends its vote to every other | 2 | 2,256 messages for a statement on 48 shards. Not built, but it is how recovery works. |
| **The gateway asks for all votes at once** | 2 | Chosen. It keeps nothing: the outcome is a function of the shards' logs. |

CockroachDB fences a missing write with an entry of its own. Here a vote can come only from a leader's memory or from a copy in the log, so the erasure of that copy is the
fence, and most aborts log nothing on the shard that is missing.

Four things followed from having no decision record.

- **Every shard remembers a commit**, until none of the others is prepared for it. Receipts could not serve: they expire by the clock, and a slot's next
  transaction replaces them. One question to each shard every 2 s covers all commits, where each used to cost a repeated message and a read barrier.
- **A vote stores its stamp.** The gateway must know the commit's stamp when it acknowledges, or the connection's next commit could get a lower one.
- **A cut holds votes.** If it also waited for every prepared transaction, one that was prepared here and held there would void it. So a shard asks, and
  excuses a transaction whose vote another shard holds for the same cut.
- **A commit that is decided still has locks.** `NOWAIT` and `pg_try_advisory_xact_lock` wait for a prepared holder. This mattered most while we acknowledged at the votes.

A swap does not wait for prepared transactions, since it translates them. The steps before it do, for up to 1 s, so that a misfit that was just mended does not cost an attempt.
A record of the last release names one decider, which is the case of one other shard that never prepares, so it needs no code of its own.

Shards no longer call each other to commit. That removed `PairCommit`, the shard's coordinator, and the connections that a successor opened before a handover.

**The price** is in availability. A transaction is in doubt while *any* of its shards is silent about its vote, where it used to depend on one. Each shard also logs two entries, so a transfer takes four for three.

## Why the acknowledgement takes a second round

We first acknowledged at the votes. The fault checker then found two commits of one shard out of order, once in about 45,000 writes and with no fault: one began 2.2 ms after
the other was acknowledged, and got the lower position. A shard gives the position when it logs the outcome, and nothing held later commits back. A live branch between the two positions shows a state that
production never did. We had checked reads, cuts and positions for *covering* an acknowledged commit, and not their order.

### What one round would cost

Say that T writes shards S and R, and is acknowledged when both votes are logged. S's log then holds its own vote and nothing of R's, since carrying that to a majority of S
*is* the second round. Now let S lose its leader, and let R and the gateway fall silent. S's next leader cannot tell two histories apart:

1. R voted, and T was acknowledged. Every commit that S takes from now on must get a higher position than T.
2. R never voted. T may not show anywhere, ever.

When an unrelated write U arrives, it has three choices. It can wait for R or the gateway, for as long as they are silent. It can give U the next position, which breaks the order in the first
history. Or it can keep a position free for T and give U a later one. So a design with one round **stops a healthy shard, breaks the order, or gives positions at the vote**. No clock would help:
however long S waits, the first history stays possible.

| option | round trips | verdict |
| --- | --- | --- |
| A shard logs no commit ahead of a transaction that was prepared when it arrived | 2 | Stops the shard. Every write also waits for others' rounds, with no fault at all. |
| Acknowledge once every leader has queued the outcome, and have a new leader settle what it inherits first | 3 | Stops the shard, though seldom: a leader could log that a slow transaction will take both rounds, which leaves a crash just after R fell silent. That is what the loss of a rack looks like. A deposed leader also still queues outcomes, so its successor's question would have to force R to refuse. Not built. |
| Give the position at the vote | 2 | Exact, and stops no write. But the store then holds U without T, which is the state at no position, so no seed or checkpoint could be taken while anything is prepared. A vote that is in doubt would hold every branch. A cut could no longer excuse a transaction that is held elsewhere, nor a swap translate one, since its position lies before theirs. Not built. |
| Vote after each statement, so that `COMMIT` is the only round | 2 or more | The last statement's vote is still a round, hidden only as far as the client dawdles. Every statement would be logged, and readers would wait for open transactions. Not built. |
| **Acknowledge once every shard has applied the outcome** | 4 | Chosen. Exact under any fault, with no clock. |

So the goal of one round is **missed**: it is two, from three. A transfer into a hot row takes three, of which none is inside the lock.

The simulation now checks this order, and one of its clients writes at the moment that a transfer is acknowledged. With the acknowledgement planted back at the votes, this check failed in two of
the first twelve seeds. In the other ten an older check failed first, since the planted bug is cruder than ours was: it also loses positions and keeps locks.

## Hot rows

| option | verdict |
| --- | --- |
| Pass the row on when the outcome arrives | Built, and kept for rows without a queue. One round stays inside the lock. |
| Prepare on top of another prepare | Needs dependencies in the log, and recovery through chains of them. Not built. |
| **The hot shard votes last, and lines its writers up in memory** | Chosen. The log holds only plain commits. Such a transfer takes one more round, but none inside the lock. |
| Let updates queue behind a transaction that is still open | No round trip inside the lock either. But `UPDATE` would no longer wait where PostgreSQL's does. Not built. |

[Earlier](hot-rows.md#across-shards) we held that answering at once would show a value that may never commit. `UPDATE 1` shows no value, provided that the update would also succeed on
the committed row. What remained was the transaction's *next* statement, which must see all that the last holder wrote, on any shard. So the gateway waits before that one,
unless it too names its rows and locks them all.

Our first design, on paper, failed every writer behind one whose commit failed. A full disk or a swap on one shard would then have failed transactions that never touched it. Since such an update has revealed
nothing, it is worked out again instead.

## What each change gains

`scripts/transfers` with `WARM_UP=30 WINDOW=4`, on four shards of three replicas, alone on a virtual machine of 32 AMD EPYC cores. `47b436f` and `513380f` ran in turn, three times each, and
PostgreSQL 15 with one synchronous standby in the same runs as the latter. The two middle rows are `513380f` with the later changes switched off, one run each. Every run's sums were checked. `513380f` still acknowledged at the votes, so its first three columns flatter today's code.

| transfers a second | one client | 64 clients | Zipf 1.1, 16 clients | hot row last | hot row first |
| --- | --- | --- | --- | --- | --- |
| before | 192, 188, 256 | 4,499, 5,638, 4,286 | 1,261, 1,358, 1,523 | 342, 348, 390 | 300, 287, 298 |
| one round | 266 | 5,311 | 1,278 | **299** | **252** |
| and updates run ahead of a proposed commit | 258 | 5,268 | 1,588 | 421 | 355 |
| and hot rows pass on at `COMMIT` | 280, 314, 316 | 6,892, 6,720, 5,829 | 2,241, 2,454, 2,381 | 1,034, 1,104, 1,128 | 586, 662, 624 |
| PostgreSQL | 890, 1,030, 1,035 | 18,812, 20,687, 22,291 | 3,812, 3,968, 4,210 | 822, 962, 975 | 731, 862, 921 |

One round alone made hot rows *slower*: the row now waited for its own shard's prepare, which the old decider never logged.
We expected the fourth log entry to cost saturated throughput, and measured no loss. The last change does nothing for uniform keys, so the spread of the first two columns
over the three lower rows of ours is noise, and the gain with 64 clients is not proven. We did not measure the processor time of a transfer.

## Running in place

`COMMIT` used to cross from the shard's network thread to its loop, and so did a transaction's later statements and the outcome. The next writer then ran in a further task. They now all
[borrow the caller's thread](cost-of-a-write.md#who-runs-the-shards-work), which also runs up to four brief tasks that the first one gives. A commit of over 64 rows still moves to the loop.
The gateway also asks the hot shard first.

Five clusters were warmed on one such machine, and then took turns at 3 s of each load, four times over. These runs did not check the sums. [Performance](figures-before-0.6.0.md#transfers) has runs that did, beside PostgreSQL.

| transfers a second | one client | 64 clients | hot row last | hot row first |
| --- | --- | --- | --- | --- |
| before (`89755ba`) | 243-258 | 4,669-5,625 | 1,169-1,216 | 679-719 |
| **in place** (`eb725bd`) | 227-274 | 5,220-6,588 | 1,287-1,323 | 702-802 |
| and no bound on the time that loops borrow | 236-245 | 4,660-6,292 | 1,355-1,444 | 724-776 |
| or `jdk.pollerMode=1` | 241-272 | 5,955-6,733 | 1,366-1,417 | 751-843 |
| or both | 241-269 | 5,258-6,904 | 1,309-1,386 | 768-792 |

Running in place gained 10% with the hot row last and 7% with it first, and won every turn of both. One client gained nothing that shows.

The other two stayed out. The bound keeps heartbeats flowing, and lifting it did nothing for the case that misses. The poller's mode saves a gateway one wake-up for each statement, and gained 5%. But a saturated gateway on
one core then took 32 to 44 µs a write for 28 to 38, in two alternating runs on a busy machine.

## What is left

With the hot row last, a transfer holds it for 0.7 ms, and with it first for 1.3 ms. Both are client round trips: four hops between processes, where PostgreSQL has two. So with the hot row
first, the goal of 1,000 is **missed**, and PostgreSQL is ahead. A gateway wakes three threads on a statement's way in and two on its way out.
To get near 1,000, we think that one thread would have to own both of its sockets, which is the state machine that [we chose not to write](gateway-threads.md#the-choice).

## How the tests did

Eleven bugs were planted while we still acknowledged at the votes, and the simulation caught each within 64 seeds. One was missed at first: a handover that does not wait for a hot row's line. Random handovers seldom met the moment, so they are now also aimed at it.
