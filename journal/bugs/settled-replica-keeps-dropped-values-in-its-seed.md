# A settled replica kept dropped values in its seed

Found by independent model-run testing of b66318f8.

## How it showed

`status` said `settled` while the files of a seed still held the values of a column that a merge had just dropped.

## Cause

A used seed lingers for slower peers, and `settled` asked only the store. Production's lent checkpoints were not counted either.

## Fix

`settled` also asks the role, which counts the seeds and checkpoints that are in use, linger or are being deleted. A branch replica so settles no sooner than 20 s after its seed or its start, which the benchmark's *settled* now includes.

## Tests

`LingeringSeedSimulationTest` checks the count, and the script checks `status` against the files.
