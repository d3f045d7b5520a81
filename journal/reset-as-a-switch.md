# A reset is a schema switch

## The problem

Each shard of a branch discarded its own rows when the catalog's request reached it. With transfers running, 9 of 20 resets left a wrong
total: a transaction was dropped on one shard and kept on another. An open transaction also committed values computed from discarded rows.

## Options

| option | verdict |
| --- | --- |
| A cut, as for a pause | It orders commits, but does nothing for a query that reads two shards meanwhile, or for an open transaction. |
| Fence every shard, reset every shard, lift the fences | A third protocol with its own recovery, and queries still need a version. |
| **A switch with no change, that also drops the overlay** | Chosen. It already has one decision, recovery, a version that no query straddles, and the rule that fails a transaction whose earlier reads have lost their meaning. |

One thing differs. An ordinary switch carries prepared transactions over, and a reset cannot, as their other parts may be gone. So an
attempt lets nothing commit, and votes once the prepared ones have ended. A lone statement waits for it and runs again. An open transaction's commit fails at
once: if it waited, another shard that holds it prepared would wait for it in turn, and neither could vote.
