# A replaced machine that had been added voted again

Found by independent model-run testing of 70dcf0bd.

## How it showed

A peer with an empty disk and the first cluster file formed a majority with a replaced machine, and 100 of 200 confirmed rows were lost.

## Cause

A greeting's replacements were believed only among the nodes of the listener's own file, and the layout kept the generation with which a machine had been added.

## Fix

Each of these closes the script's way in:

- The catalog logs each later generation in the layout, and `config apply` with an older file does not lower it.
- A shard node believes a caller whose certificate is of its own cluster, also about nodes that it has not heard of.
- A machine that has been refused as replaced neither calls nor answers. It forgets that at a restart, since its folder may be copied to its successor.

## Tests

`TcpTransportTest.aReplicaLearnsOfAReplacementAmongNodesThatItsFileLacks`, and `regressions/replicas/replaced-added-machine-votes-again-and-loses-commits.py`
