# The loss of a node during a clean restart stopped shards

Found by independent model-run testing of 70dcf0bd.

## How it showed

One node was stopped cleanly, a second was killed, and the first started again. Shards waited for the dead node, although two replicas were sound.

## Cause

One peer held the token that lets a replica skip its restart gate, and it was the dead one.

## Fix

The obvious fix lets either peer vouch. It was run in the simulation, and lost acknowledged writes on the first seed: the replica starts on one peer's word, commits with it, is put back to its image, and starts on the other's.
[No exchange within the group mends that](../moving-replicas.md#a-peer-that-is-lost-during-a-clean-restart).

So the token also goes to notaries outside the group, and a start needs both peers, or one peer and most notaries. Any two such sets share a member, which vouches once. Notaries keep tokens in memory, since their disks may be put back too.
If a peer or most notaries are silent at the stop, one peer holds a different token, as before. It must differ, or the other peer's copy would count alone.

It waits for `upgrade finish`. A stop takes one more round trip after its handover, or up to 1.25 s more beside a silent node. One case got worse: if most notaries restart or die during the stop as well as a peer, the shard always waits, where it did half the time.
That is so on three machines that each hold a shard node and a catalog node, when one reboots and another dies.

## Tests

`CleanRestartSimulationTest`, of which one test fails without notaries and the other with the obvious fix; `RaftSimulationTest.doesSoWithNotaries`; and `regressions/replicas/loss-during-a-clean-restart-stops-shards.py`
