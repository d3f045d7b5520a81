# The catalog's drivers restart from the top

## The problem

A merge is a dozen steps over 48 shards, and the catalog's leader can be killed, frozen or cut off between any two. A frozen
one may wake up after its successor has finished, and carry on. Branch creation, DDL and rebase have the same problem.

## Options

These were weighed on paper; only the last was built.

| option | cost |
| --- | --- |
| A logged phase for each step, with a recovery routine for each phase | The recovery code runs only after a crash, so it is the least tested. The logged phase can still be one step behind the shards |
| Send the Raft term with each request, and have shards refuse older terms | A shard learns of a new term only when it hears from the new leader, so the decision would still need a record of its own |
| Log only what cannot be asked of the shards, and run every task from the top | Each request must be safe to repeat |

## What is logged

A task is ordinary blocking code. Any exception, whether from a lost shard, a lost election or a bug, runs it again from its
first line; a new leader does the same. There is no other retry or recovery path. Three things are logged before they are
acted on:

- **The plan**, so that ids, `now()` and the random seed of a DDL are drawn once.
- **The open attempt**, before any shard arms. A run that finds one proposes ABORT to the decision record, and obeys the
  answer. That one call both learns the outcome and fences the old leader, whose COMMIT can no longer land.
- **The failure**, before any shard cancels, since a switch that one shard has cancelled can never be resumed.

Steps, attempts, cuts and ids all come from one logged counter. A deposed leader cannot draw another, and shards ignore the
ones that it still holds.

## Cuts and swaps

No cut may fall inside a swap. A lock in the leader's memory is not enough, because the swap may be the last leader's. The
logged open attempt serves as the durable half: a cut waits while production has one.

The branch shards are told of a cut before the lock is taken. Under the lock, a branch cluster that is down would hold up
production's merges.

A cut is void unless every shard's hold of 90 ms still stands at its marker. With 48 shards of three replicas on six saturated
cores, the first round of holds took over 300 ms and a later one 50, and 25 branches took 63 cuts. A longer hold would get
through sooner, but it comes out of the 300 ms that a write may wait. So a void cut is tried again within 0.64 s, and after
three the command says why it waits. A cluster that never answers within the hold cannot make a branch.

## Where the fixed time goes

No driver polls on a timer: each waits on a request that the shard answers when its state changes, and asks all shards at once.
With four shards, the last READY is followed by the swap's end in 20 to 70 ms. The larger delays were cold code: 100 to 220 ms
to plan the first `ALTER`, and about 150 ms from it to the merge's plan. A catalog now plans a throwaway edit as it starts.

## A merged branch

After the swap the branch must take production's schema. If that were part of the merge, production's queue would wait on the
branch cluster. So the update that records the merge also queues a task on the branch, with the change already worked out.
The merge is `merged` at once, and `settled` when that task ends.

## What it costs

Production runs one switch at a time, and a `ready` or `blocked` merge keeps the turn so as to keep its shadows. Merges behind
it wait and say for whom. Direct DDL behind it is refused with 55006, because a `CREATE TABLE` that hangs for days is worse.

## How it is checked

`FailoverTest` freezes the leader's driver at each of its failpoints, cuts the node out of its group, lets a successor finish,
and then lets the old driver go on against shards that note any breach of the protocol. `CatalogFailoverTest` kills the
real process at the same points, under writes, and once stops it with every shard armed.
