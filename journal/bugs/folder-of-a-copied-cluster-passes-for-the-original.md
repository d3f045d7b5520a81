# A folder of a copy of the cluster passed for the original's

Found by independent model-run testing of the fix for folders of other clusters.

**How it showed.** A backup was started as staging and written to. One of its folders was then given to the original, where it joined and led. Of 100 rows, 30 were the copy's.

**Cause.** Both sides had the group's id, and counted through the same terms. So one log passed for a prefix of the other.

**Fix.** A replica that has met no leader since it started stands in a term that is higher by a random amount, up to 2^20. That alone would have made things worse: half the
time the copy has the higher term, wins the election, and the others replace their state with it. So each replica also keeps landmarks in its ballot, which are the committed
positions around each jump, and the latest. Terms never fall along one history, so landmarks that do not fit into one rising line prove a fork, however far the logs are trimmed.
Reports and vote requests carry them, and a snapshot passes them on. A replica also stays out if a majority of running peers has never been in the term of its last entry.

A first plan was that the side with fewer replicas refetches. Two wrong volumes would then erase the only right one, so neither side gives way and `status` says why. The
exception is a history with a later override, which says what is to be lost. Its least jump went from 2^20 to 2^24 so that it can be told from a cold start.

It costs one more sync of the ballot every 10 s for a group that commits.

**Test.** `TwoHistoriesSimulationTest.aDiskOfACopyThatWentItsOwnWayTakesNoPart`, and `LandmarksTest`.

**What cannot be told.** If all replicas start together, and the right ones have no record of a commit since the copy, the disks are just those of a group in which one
replica lagged and another was rolled back. The copy's folder then counts as the newest.
