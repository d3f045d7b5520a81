# UPDATE ignored the limit on a row

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Appending 4 MB at a time took a row to 20 MB. The next update killed its leader, and the retry killed the next.

**Cause.** Only the gateway checked the limit, on the rows that it was given.

**Fix.** `TableRules.complete` checks every row that a statement stores, after its generated columns and without the columns that a merge keeps. A row that is already too large may change if it does not grow. Assignments stop at the field that passes the limit, and copy the other fields unread. Nothing is checked when a log is applied.

**Test.** Two cases of `ShardLimitsTest`: just under and over the limit, and a row that a merge made too large.

**Along the way.** A merge may still make a row of over 8 MB. It is then such a row.
