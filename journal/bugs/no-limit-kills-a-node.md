# Work at the limits ended the smallest nodes

**Found by:** The project's own records. The script takes the limits just below, just above and at ten times, from three clients, on nodes of 512MB.

| what ended a node | cause | fix |
| --- | --- | --- |
| arguments of half a megabyte | each took a page of 2 MB | [counted in whole pages](stored-expressions-have-no-bound.md) |
| lines of `COPY` of 30 MB | only the buffer was counted | room for four copies is reserved before a line is parsed |
| rows of 30 MB that a shard computes | neither a row in the making nor a last page was counted | both are, and a large last page keeps its cursor until it has arrived |
| the same on a gateway | not counted | a statement keeps room for three copies of its longest |
| 30 MB of values to sort by | counted only once they were encoded | counted as they are computed |

Three more came from reading the code, and were not seen to end a node: an aggregate's values were counted by the length of their rows, a long list's plan was not counted on the shards, and savepoints kept settings of any length.
Primary keys of megabytes worked or got `53200`, and needed no change.

**What it leaves out.** Connections, the time to log in, silence within a message, parameters, a schema's size and the limits on disk have other tests or none. Below a limit it accepts `53200`, which is what the smallest nodes give for many of them.
