# Nodes would have learned of a new version ten seconds late

**Found by** reading the code, when the range of versions was raised.

**How it showed.** It never showed in a release, since nothing was gated before. With two versions, a new cluster would have run without every gated fix for its first ten seconds, and for good if one of its nodes never started.

**Cause.** `Upgrades.run` logged that a version was in use, and then waited for its next reminder before it told anybody. A new cluster also went through both steps of an upgrade, which wait for every node.

**Fix.** A level is told at once, and again every 200 ms to the nodes that lack it. A new cluster logs its version as bound and used in one step. The simulation runs at the newest version.

**Test.** No test of its own. `BackfillTest` and `AccessControlTest` use gated behaviour on a new cluster, and `RollingUpgradeTest` covers the two steps.
