# A move ends REPEATABLE READ transactions

Found by independent model-run testing of 70dcf0bd.

## How it showed

An idle transaction got `72000` once a replica that had been copied by snapshot led its shard.

## Cause

Past versions are held in each replica's store and memory, and a snapshot carries only the newest.

## Fix

In part. Gateways name the stamps that they still read to the new replica too, which counts any from before its snapshot as unfinished work. So it gets no vote for up to a minute, and the lead avoids it for as long as they last.

The script still fails: it keeps its transaction open until the only replica has moved. A longer wait would hang `config apply` behind one idle client, and a store cannot be checkpointed as of an older snapshot. Each move by snapshot now takes 3 s longer.

## Tests

`ArrivalTest`, and `regressions/replicas/move-ends-repeatable-read-transactions.py`, which is open
