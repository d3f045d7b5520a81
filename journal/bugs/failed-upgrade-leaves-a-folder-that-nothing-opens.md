# A failed upgrade left a folder that neither release opened

Found by model-run testing of 0.3.0, on a folder from a commit shortly before 0.2.0.

**How it showed.** All production nodes died with `DatabaseSwitches$History lacks its versions`. The earlier build then refused the folders, as being of format 2.

**Cause.** The label was rewritten as the folder was locked, before anything in it was read.

**Fix.** Relabelling after the shards have opened would be too late: opening converts records, and the replica takes entries at once. So each replica is first opened as a copy, with its tables linked, in a group of one and off the network.
It then leads, and replays even the tail of its log, which a read-only opening would not reach. Only then is the label written. Entries behind one that waits for a long build are not tried.

**Test.** `ReleasedFolderTest.aFolderThatCannotBeReadStaysOpenToItsOwnRelease`.
