# A shard whose first copy was out of reach waited for an operator

Found in the project's own records.

## How it showed

A branch answers once one replica has the seed. That replica died before a majority had the seed, and production's checkpoint was gone too. The shard's statements failed with `57P03` until the node was started or replaced.

## Cause

The others gave a seed up only when every replica said that it had none. A majority's word seemed not enough: a replica that has lost its disk cannot remember having had the seed, and the silent one may then hold the only rows of a paused branch.

## Fix

The log remembers. Nothing that a new seed cannot make again is logged before `SeedSecured`, and a replica that has lost its disk gets its log back before it votes. So after a minute's wait a replica asks the others to read their logs.
If a majority of voting replicas has no such entry, committed or not, it goes on without the rows, as when all have said so. A replica that is wrong after all still stalls at that entry.

## What stays

A seed that was secured, of which one holder is silent and the other has lost its disk, is waited for: the silent one may hold a pause. So is a later seed.

If production has rewritten values before the new seed, the branch answers only after a rebase, since the old values exist nowhere.

## Tests

`SilentSeedSimulationTest` plays both cases.
