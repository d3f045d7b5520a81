# An older catalog forgot a branch's edits, and merged the rest

Found by independent model-run testing of the fix for catalogs that are older than production.

**How it showed.** The catalog was put back from a copy that was one `ALTER TABLE` of a branch old. `diff` hid that statement, and the merge left it out with exit 0.

**Cause.** The catalog compared itself only with production, which hears nothing of a branch's DDL.

**Fix.** Each new leader also asks the branch shards. A branch whose schema is at a later version there is marked as forgotten, in the catalog's log, and its open merge is
refused. It can still be queried and dropped. Other branches, production's DDL and users go on, so the branch cluster still cannot stop production. The highest id of a switch,
which serves for production, would not have done here: any other command raises the counter past it. After a change of leader, commands wait up to a second for a branch shard that
is down. Production's DDL does not.

**Test.** `RestoreTest.aBranchWhoseEditTheCatalogHasForgottenCanOnlyBeDropped`.

**Left open.** A merge that was approved in the copy can be applied while
the whole branch cluster is down, and then brings what was approved.
