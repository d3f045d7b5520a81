# Deleted rows came back if production wrote while a branch rebuilt its table

Found by independent model-run testing of b66318f8.

A branch with a key of its own stood still to rebuild its table after another's new key. Production changed the old key's column of deleted rows meanwhile, and they were back.

The cause and the fix are those of [holds that move in slices](deleted-rows-return-if-production-writes-while-holds-move.md), and so is the test.
