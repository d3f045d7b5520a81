# The upgrade's trial kept its copies on the heap

Suspected by independent model-run testing of 70dcf0bd, and then seen.

**How it showed.** After an upgrade from 0.3.0, each shard node with two replicas had four stores on its heap, with their schemas and branches.

**Cause.** The trial closed its network, which also times calls out. A heap dump showed the copies held by calls that could no longer end, and by the feed's threads.

**Fix.** That network stays open, so the calls fail and the copies go.

**Cost.** One idle thread until the node's next start.

**Test.** The script.
