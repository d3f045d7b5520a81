# Damage on a replica could lie unnoticed

Found in the project's own records.

## How it showed

A group looked whole with two sound copies, for as long as nothing read the bad block.

## Cause

A replica read its files through only when another had found a copy of them damaged, or had lost its disk.

## Fix

Each also does so every three days that it runs, at low priority, the first time at a point that differs by node and shard. That costs one read of all files. A lone replica learns of its damage, and still has no peer to mend it.

## Tests

`DamagedStateSimulationTest.damageThatNothingReadsIsFoundAndRepairedInTime`
