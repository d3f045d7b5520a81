# Long values that operators keep end a gateway

**Found by** reading the operators for what they hold outside their count.

**How it shows.** A gateway of 512MB runs out of heap on a statement with many subqueries that each give a value of some megabytes, or on a sort of a hundred such rows.

**Cause.** A statement kept room for its one longest row. But each register keeps its last value, each subquery its result, each spilled list the block that it last read, and a merge a row of each run.

**Fix.** All four are counted once they are long, and the statement gets `53200`. A value in several registers counts once, or nested projections would refuse what fits.
Short rows stay uncounted, so that an ordinary spill can finish while others hold all the memory. `JoinsTest` holds it.

Spills had a like gap: each operator had a cap, and the node had none. They now leave 512 MB of the disk free, since a shard beside the gateway refuses writes under 256 MB.
