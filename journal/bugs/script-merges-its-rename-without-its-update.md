# A script's rename merged without its update

Found by independent model-run testing of 70dcf0bd. A script renamed `dollars` to `cents` and then multiplied it by 100. Request, approval and merge exited 0, and 7 dollars became 7 cents.

**Cause.** A request guessed which rows were a migration's: those before DDL or a row of history, those in a column that the merge adds or rewrites, and any beside a dropped value. A write after the last DDL to a renamed column was none of these. Each earlier release had added a rule, and testers had found the next gap.

**Fix.** No guess. Every table written before a request needs `--without-rows`. `ChangedColumns`, the wait for commits that might prove to be fills, and the rule about destroyed values are gone. Rows that a reset discarded all count once a row of history follows.

**A choice.** A repeated request used to keep the first one's verdict, so that tests in between did not count. That was a guess too, and each request now judges all rows. A pipeline that repeats its request after its tests must stop doing so.

**What stays.** Shards still note whether rows came before DDL, since a catalog of 0.4.0 reads that. It [needs more](mixed-builds-merge-a-migration-without-its-rows.md).

**Tests.** `DataMigrationTest.aMigrationsRowsAreRefusedAndShownInTheDiff`, to which seven cases moved from `otherRowsPass`, and the script of this name.
