# A deleted row came back if the branch was already rebuilding

**Found by:** Independent model-run testing of 3419548c.

**How it showed.** A live branch with a key of its own had deleted a row. It stood still to rebuild another table when a merge gave this one a new key. Production then changed the old key's column, and the row was back for good.

**Cause.** Only the rows of the swap's moment tell where a hold goes. [A hold that begins at the swap](deleted-rows-return-if-production-writes-while-holds-move.md) has them. An earlier one has older rows, and used the mirror's later ones.

**Fix.** The feed waits before such a swap until the branch has caught up (`RekeyWait`). The other branches of the shard lag for that long.

**Test.** The script of this name, which `./check` runs.

**Along the way.** The frozen rows would miss a change of the new key's column between the two merges. A second freeze at the swap would spare the others the wait, but a hold has room for one.

**Left.** The feed does not wait beyond an hour, for a failed build, or for a branch with a switch under way, which may be waiting for the feed. [It now waits for most of these](deleted-row-returns-if-a-rebuilding-branch-has-ddl.md).
