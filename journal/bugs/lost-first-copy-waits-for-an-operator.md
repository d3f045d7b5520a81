# A shard whose first copy is out of reach waits for an operator

Found in the project's own records. The code was read, and nothing was changed or run.

## How it shows

A branch answers once one replica has the seed. If that replica is gone before a majority has the seed, the shard's statements fail with `57P03` until it is started or replaced.

## Why it stays

One fault does not lead there. `SeedSources` then copies production's checkpoint, which is kept until the seed is secured. The wait needs that checkpoint to be out of reach too.

Giving up on the silent replica after a time would end the wait, but a peer that has lost its disk cannot remember having had the seed. The silent one may then hold the only rows
of a paused branch, which no new seed brings back. See [one copy](../one-copy.md#when-every-copy-is-lost). `status` names the node to start or replace, and no answer is wrong meanwhile.

The rebase is needed when all copies are gone and production has since rewritten values. The old values then exist nowhere, so the branch cannot be shown under its old schema.

Waiting for a majority before the first branch answers would remove both cases, and would make the first `branch create` wait for a second copy.
