# A store that fell back within a round left a hole

Found by `FaultyStoreTest`, in its first run, and in the same hour by independent model-run testing of 00c1ba66.

## How it showed

The store was rolled back between a round's check and its write. The backup reported no gap, and offered times whose index was gone.

## Cause

A round looked only for the last index, which had been written after the loss. The periodic check covered only the newest moment, which a new base had made whole.

## Fix

A round also looks for the index before the last. At each new base, and under each new leader, the run's indexes and its earlier generations are checked too. That costs a read in each round, and a listing for each generation once a day.

## Tests

`FaultyStoreTest`, and `regressions/backups/file-lost-just-before-a-new-base-is-overlooked.py`
