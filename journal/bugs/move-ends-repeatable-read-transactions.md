# A move ends REPEATABLE READ transactions

Found by independent model-run testing of 70dcf0bd.

## How it showed

An idle transaction got `72000` once a replica that had been copied by snapshot led its shard.

## Cause

Past versions are held in each replica's store and memory, and a snapshot carries only the newest.

## Fix

Gateways name the stamps that they still read to the new replica too, which counts any from before its snapshot as unfinished work. So it gets no vote for up to a minute, and the lead avoids it for as long as they last.

That first fix still ended a transaction that outlasted the minute, if no replica from before it stayed. Now a learner that replaces an only replica waits until the read ends. With more replicas, a leader that is to leave stays until one of the others has no more unfinished work than it has.
Healing never waits for that, since the replica that leaves is dead.

A store cannot be checkpointed as of an older snapshot. Keeping the old replica for such reads would serve no writes of that transaction, and `config apply` names its node as one to stop.

## Cost

Each move by snapshot takes 3 s longer. One idle client can hold up the last move of a shard for the day that a snapshot lasts. `status` names that, and the client can be ended.

## Tests

`ArrivalTest`, `AbsenceSimulationTest.theLastVoterThatLacksNothingStaysUntilAnotherDoes`, and `regressions/replicas/move-ends-repeatable-read-transactions.py`, with one replica and with three.
The script used to wait for `config apply` inside the transaction. It now gives the move over a minute for each replica, reads, and then requires the move to end.
