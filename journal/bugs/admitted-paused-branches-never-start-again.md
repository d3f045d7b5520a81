# A node with all admitted paused branches did not start again

Found by independent model-run testing of 70dcf0bd. With 31 paused branches of 100 tables on a node of 512MB, and production grown until refused, the branch node ran out of heap at each start.

**Cause.** Two. A running node's holds share the mirror's tables and their branch's base, and a start decoded a copy for each. And a start replays production's DDL on all shards at once, where each entry plans and encodes every branch anew: byte arrays rose from 7 MB to 54 MB, in a heap of 193 MB.

**Fix.** Equal mirrors, frozen definitions and bases decode to one object. A command that edits every branch of a shard with many trees takes the node's turn for large work, as large rows do.

**A first try was not enough.** With sharing alone the node started, and ran out of heap seconds later. Histograms taken after the replay showed only 88 MB; thread dumps during it showed the second cause.

**Tests.** `StoredBranchesTest.pausesShareTheirTablesAfterAStart`, and the script of this name.
