# An emptied gateway used the replaced machine

Found by independent model-run testing of 70dcf0bd.

## How it showed

With one replica, and the new machine down, a gateway with an empty folder read old rows from the old machine. A write that it confirmed there was lost.

## Cause

Gateways hear of no replacement from peers, and the layout had the first generation. A node without a layout also took the first answer, which could be that of the old machine.

## Fix

The layout [has the replacements](replaced-added-machine-votes-again-and-loses-commits.md), and a node adds those that it knows when it hands one out. A node without a layout waits for most of the catalog or for all that it asked, and takes the latest.

If the catalog and the new machine are both down, and the old one has restarted since it was refused, no running node knows better. Replaced gateways and catalog nodes are still not in the layout.

## Tests

`LayoutSearchTest.theCatalogOutweighsAReplacedMachineThatAnswersFirst`, `TcpTransportTest.aMachineThatKnowsOfItsReplacementAnswersNobody`, and `regressions/replicas/emptied-gateway-serves-the-replaced-machine.py`
