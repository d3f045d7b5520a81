# A costly update of one row made its shard unavailable

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** One `UPDATE` of a row of 200 KB, with a `regexp_replace` and a timeout of 2 s, held its shard for tens of seconds. Other clients could not even log in.

**Cause.** A write computed its expressions on the shard's loop, for up to a billion steps. The cancel waited for the same loop.

**Fix.** Past five million steps, a row's condition or new values are given up and computed beside the loop, in turn with the scans and with a check for a cancel. The row is then started afresh, as after a wait for a lock, and takes the result if it is unchanged. One that changed under its condition is locked before the next try, so a busy row cannot starve the statement. A lower bound would have refused writes that work.

**Test.** `GatewayLimitsTest.aCostlyWriteHeedsItsTimeoutOrGivesItsResult`.

**Later.** `RETURNING`, `ON CONFLICT`, checks, generated columns and the trial of a row's index entries leave the loop in the same way, also for a row that a foreign key's action changes. `RETURNING` is now computed before the write, and its error raised after it. `GatewayLimitsTest.costlyRulesAndResultsOfAWriteHeedItsTimeout` and `aRowWhoseEveryPartIsCostlyGetsItsResult` test it.

**What failed.** The first version kept one result for a table's rules. An upsert completes two rows, so each try pushed out the other's result, and it never ended.

**Missed.** [Index entries](slow-index-holds-its-shard.md) and [reads by key](costly-read-by-key-holds-its-shard.md) were still computed on the loop.
