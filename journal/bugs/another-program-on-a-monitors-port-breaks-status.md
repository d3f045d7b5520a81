# Another program on a monitor's port broke `status` and `up`

Found by the project's own checks of bff529c1: `up` in `MovingReplicasTest` ended in a `NullPointerException` before any node had started.

**Cause.** The tool took any JSON from a node's monitor port for that node's status. In the check it probably came from the browser's driver, which answers `/status` too. Selenium gives it a random port below those of outgoing connections, where the tests' clusters have theirs. That run left no proof of which program it was.

**Fix.** An answer counts only if it names the node. The tests' browser now takes its port from a claimed range, as a cluster does.

**Test.** The script of this name. No cost.
