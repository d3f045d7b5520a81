# The final check of 0.4.0's promises

## Healing did not start

The step `heal` killed a production node beside a spare, and allowed 14 minutes for its replicas to be rebuilt. They were not. The catalog, in which no fault was played, held an election after 8.5 minutes and another after 14.
The cause was not traced; the cores were full. A new leader counts the ten minutes afresh, as the manual says, so a catalog that elects this often never heals. Production went on with two replicas.

The step was neither changed nor run again, so it has never passed, and only the simulation shows healing. A fix would keep the length of the silence in the catalog's replicated state. That changes a stored format, so it is a [known issue](../docs/known-issues.md).
