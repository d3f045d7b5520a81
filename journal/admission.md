# A saturated shard refuses new work

## The problem

Nothing was refused. With 15,000 writes a second offered to a shard that could do 4,400, latency reached 5.7 s in 9 s and kept growing. On twelve shards, one slow leader held every client's connections.

## Who decides

| option | verdict |
| --- | --- |
| The gateway caps each shard's statements in flight, and refuses what has queued for 100 ms | Safe by construction. But it cannot tell a queue from a hot row, a failover or a slow disk, and with 24 gateways each sees a twenty-fourth |
| The leader refuses once its loop's queue is old | Any pause would refuse a lone client, and a backlog in the log would go unseen |
| **The leader counts what waits for its loop, log and majority, and gateways follow its refusals** | Chosen |

The leader alone is not enough, since each refusal costs it a message each way. So a gateway that is refused keeps only as many in flight as were accepted, and one more for every 16 answers.
[The limits](../docs/limits.md#a-saturated-shard) have the rule. Its price is the first two seconds of an overload, in which it cannot be told from a burst.

**Only the sender can say that a refusal is safe**, so each request carries its stake. The `repeated` flag would not do: a statement that is asked again after "still running" does not have it.
With resends left refusable, `OverloadSimulationTest` finds a refused row committed in both of its seeds.

Branches are never refused: one busy branch would get all the others refused, where now it slows them.

## At three times the capacity

`scripts/overload`, on four cores of a busy machine: three replicas on one, the gateway on two, and 3,000 connections. Latency counts from when a statement was due. Every sum was right.
These are single runs, and on that machine the capacity itself varies by a third from one second to the next.

| | capacity with 200 connections | served in each of seconds 5 to 10 | their p99, ms | worst p99 of seconds 1 to 4 | p99 in the two seconds after the end |
| --- | --- | --- | --- | --- | --- |
| Updates | 3,077 | 3,424 to 5,117 | 139 to 247 | 2,252 | 221, 51 |
| Transactions of two updates | 1,869 | 391 to 1,912 | 419 to 5,588 | 2,916 | 3,844, 132 |
| The same again | 2,113 | 765 to 2,701 | 3,885 to 6,087 | 3,033 | 6,369, 24 |

**Transactions missed the goal** of 90% served within 300 ms. In the second run we looked at the cores: the gateway's two were full, at about 9,000 transactions a second with the refused ones, and the client's own queue never emptied.
Nothing sheds for a saturated gateway. Whether the goal holds with a larger one is not measured.

## Transactions again

We meant to have the gateway shed for itself, and profiled it first. Three other causes showed:

- **The saturated leader handed over**, since its own load made it look slow. Its successor was excused for 10 s, and refused nothing: 101 to 2,740 were served a second, at a p99 of 4 to 7 s.
  A follower now hears its leader's limit, and a successor starts from it. Forbidding the handover would keep a shard on a machine that really is sick.
- **The compiler took 24% of the gateway.** Our reading is that the first errors threw away the code of every method that they passed. Refusals are now rehearsed, and unused handlers are compiled too. It then took 4 to 9%, but in an overload that was not the process's first.
- **The limit counted steps**, so a transaction of three waited three times as long: a steady p99 of 364 to 463 ms. The limit is now divided by the steps of each, up to four.

One run with all three, on four busy cores, with no handover in it. The capacity with 200 connections was 1,810, in seconds that ranged from 965 to 2,941:

| seconds | served a second | p99, ms |
| --- | --- | --- |
| 1 to 7 | 781 to 3,048 | 415 to 4,140 |
| 8 to 12 | 2,728 to 3,752 | 110 to 168 |
| the two after the end | all | 95, 54 |

So the goal is met once the clients' own queue has drained, and **missed** until then.

The gateway still sheds nothing for itself. A refused transaction cost it very roughly a quarter of a served one. Offered three times its own capacity, it could then serve only a third of it, so it needs more gateways and not refusals.

With `-Dseed=3`, which the suite does not run, the scenario of slow followers refused 2,175 rows. That is not traced.

## What the simulation found

Its shards do a few hundred writes a second, for 1,400 clients. Refusing was not enough.

- **Answers came in waves.** The loop started all 700 waiting statements before it applied one, so for 2 s nothing got done, which looks like a stall. New work now has a line of its own, of which the loop takes 32 at a time.
- **Undoing what was refused overloaded the shard.** An insert on two shards heard one refusal, and sent the other shard a rewind and a rollback, which cannot be refused. The queue reached 47,000 and had not drained after 200 s. The gateway now hears all shards out.
- We first blamed that on the inquiries about prepared transactions, which go to the slow shard after 200 ms. They were not the cause, but they feed back in the same way, and are now limited to eight at a time.
- A route that changes its way sends every call in flight again. That is left: with a bounded backlog it is bounded too.

## A silent shard and the gateway's memory

Large statements share a fifth of the heap, and those for a dead shard held it for 20 s. Refusing them beforehand would refuse for a failover, and one that was sent may commit.
So those beyond a share only get less patience: after 5 s of silence they end with the errors that 20 s would have given.

At first that held whether or not anyone needed the memory. Across a pause of 9 s, four of seven updates of 1 MB got `40003`, and a `COPY` got `57P03`, where 0.3.0 promised to wait.
So a statement is now given up only while another waits for memory or has found none. "Over half is taken" was too eager: five such statements take that much.

## What a second reader found

- **Reads were never shed.** Queries confirm the lead by a call that was added beside the counted one, so they never counted as done, and their overload passed for a stall.
- **Slow followers passed for overload.** With 200 ms syncs on all machines but one, and idle processors, the simulation refused 2,806 and 8,823 rows in 7 s. The leader allowed only for its own disk.
  It now takes the delay that its majority reports. The followers' round trips would not do, since they include the leader's own queue.
- Left as it is: a gateway that lacks the schema asks for it once for each connection, and those requests cannot be refused. In the simulation 1,400 at once kept a slow shard busy for 20 s.

What held, on real nodes and a crowded machine:

| trial | result |
| --- | --- |
| 2,400 connections on two gateways insert for 130 s, a quarter of them two rows, across a killed leader and a swap | All 300,058 confirmed statements are there, and none of the 145,770 refused. No other error |
| 2,000 transactions on two shards commit, and their gateway freezes | All are whole, and their rows were free after 3.7 s |
| Five replicas under 32 clients; the leader and a follower are paused, and later killed | No error, lost write or stale read |
