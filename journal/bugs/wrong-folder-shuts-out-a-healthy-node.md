# One wrong folder made the peers refuse a healthy node

**Found by** independent model-run testing of 870e9bf8. It came with the fix for [replaced-machine-votes-again-and-loses-commits](replaced-machine-votes-again-and-loses-commits.md).

**How it showed.** One node was started on its namesake's folder from a second cluster, in which another node had once been replaced. Its peers then refused that other node, which was healthy. An empty folder and a restart of all did not help.

**Cause.** The fix has nodes tell each other of replaced machines. That happens in the transport, below Raft's check of the group's id, and nothing tied a folder's list of generations to a cluster. A generation never goes down.

**Fix.** The list names the authority under which it was learned, and is ignored under another. A list of 0.2.0 names none, and is bound to the authority of its first start. Two clusters that share an authority are still not told apart here.

**Test.** `PlacementTest.aFolderKnowsOfReplacedMachinesOnlyUnderItsOwnAuthority`, and the script of this name.
