# A folder of an earlier release joined any cluster's group

Found by independent model-run testing of 9256e403, by reading.

**How it showed.** Folders of 0.1.0 and 0.2.0 name no group, and their terms count from 1 in every cluster. So another cluster's folder could pass for a prefix of the log, and keep its rows.

**Fix.** A replica that has data and no id, and whose peers all have a settled one, gives up its log and state and fetches a snapshot. It cannot be refused, as a folder with another
id is, because the node's own backup from before the upgrade looks the same. At the upgrade itself the replicas meet each other before there is an id, and keep their data.

**Test.** `TwoHistoriesSimulationTest.aDiskThatNamesNoGroupIsReplacedThoughItsLogFits`. A first version used a second simulated cluster's disk, which the random terms already
told apart, so it showed nothing of this.

**Left open.** A wrong folder that is attached for the very first start after the upgrade is not noticed.
