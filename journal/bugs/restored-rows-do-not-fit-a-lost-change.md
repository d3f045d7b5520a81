# A shard's old rows do not fit a change that it must repeat

Found by the project, while it gave [a shard that has lost a change of schema](restored-shard-has-no-way-on.md) a way on. **It is open.**

**How it shows.** One shard is put back from a copy. Since then, production had mended a row and merged a constraint that the row broke. With `--accept-data-loss` the shard tries that merge again, and `status` says that its rows do not fit.
No statement reaches a shard that is behind, so the row cannot be mended again.

**What was tried.** Repeating the change is the fix for all other cases. To go on here, the shard would have to drop the misfits, which destroys rows that the operator has not seen, or gateways would have to plan by one shard's older schema. Neither was built.
What works is to put the other shards back to the same moment and accept that loss too, or to start the shard empty.
