# A retired node kept its access

Found in the project's own records, as what [an earlier fix](node-taken-out-of-the-file-kept-its-access.md) left.

## How it showed

A gateway was stopped and taken out of the file. Started again with its old certificate, it served rows, since no other node had restarted with the new file. A node with an empty disk never refused it.

## Cause

Only each node's own folder remembered who had left.

## Fix

The layout lists the retired ids with their last generations, so every node has them before it serves. A drained shard node is listed when it is forgotten. `config apply` adds each other node that the catalog has heard of, that the file lacks, and that does not answer, and it strikes out those that the file has. One that answers stays, since the file may only be older than it.

Refusing the connection would have been simpler, but a drained node must still learn the layout, ask whether it may delete its files, and offer a replica that was put back. So those requests are marked `OpenToRetired`, and all others are refused. The first try forgot the request that finds a shard's leader, and drained nodes kept their files.

It waits for `upgrade finish`. Two copies of the authority's folder can still certify two machines as one generation: no node can tell which of them the operator meant.

## Tests

`TcpTransportTest.aRetiredNodeGetsOnlyItsLastRequestsThroughUntilItIsBack`, `UnknownPeersTest.aDrainedNodeIsRetiredAndNotAskedUntilItIsAddedAgain`, and `regressions/access/retired-node-keeps-its-access.py`, which failed before and passes with three replicas
