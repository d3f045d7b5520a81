# A statement that waited for its table failed when the copy was given up

Found by [the final check](../final-check-of-the-promises.md#a-waiting-write-failed-early), which was model-run.

## How it showed

A branch write got `57P03` after 3.9 s, where the gateway promises to try for 20.

## Cause

A write waits for its table inside the shard. The check that has a gateway wait for a lost mirror is made only as a request comes in, so this write met the guard on the rows, whose error was final.

## Fix

`MirrorWait` sends a write anew if it was undone with that error, and the router then waits as for any new statement. A query repeats the check before it reads.
A commit that meets the lost mirror gets `40001` in place of an early `57P03`.

Throwing `NotDelivered` from the guard was the first idea. But a running step keeps its reply for repeats, and a lone write that has started can end only in `40003` once its shard stops answering.
The first version sent a write anew only once. In two seeds a `COPY` over two shards then failed at the second shard's loss.

## Tests

`ArrivingTablesSimulationTest.statementsThatWaitForATableOutlastACopyThatIsGivenUp`, with lone writes, a transaction, a `COPY` and a query. Each succeeds once if the next copy comes in time, and else gets `57P03` after 20 s and changes nothing.

For one trial, a model-run tester added updates and an upsert of several rows, inserts from a count and from a join, and a REPEATABLE READ transaction. All held in 16 seeds. It did not try real nodes.
