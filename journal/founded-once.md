# A shard is founded once

Empty replicas cannot tell a new cluster from one whose disks are all missing, so something outside them has to remember. Every node with an empty folder already waits for the layout, so the layout holds it:
the catalog's `Registrar` sets `founded` once every shard of production has answered. A shard whose members have a stamp after the founding one has had a leader too, which covers moved shards before version 6.

Raft only asks a supplier. An empty voter of a founded group does not stand, unless the operator has overridden its gate.

## What was weighed

- **Starting the empty group, and refusing its statements.** That gives clients `55000` at once, in place of a wait. But the group draws a new id, so the real disks are strangers when they return, and a node that gives up a replica takes that leader's word.
- **Going back to a former holder's replica by itself.** After nodes are put back to before a move, that would answer as of the copy. The same state arises when the new holder's disk is merely unmounted and a node that was drained while dead returns, and there it would lose confirmed writes. The operator moves the folder.
- **Branch shards.** They still start empty, since the catalog then reports their branches as lost, and the manual offers that with no option.

## What remains

For a fraction of a second after a new cluster's last node is up, the founding is not logged yet. If the catalog and production are all emptied together, and no other shard node of production answers, nothing remembers.
