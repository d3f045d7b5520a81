# A serial that became an identity repeated ids, or ran out

Found by independent model-run testing of 70dcf0bd. With 1,000 rows and `START WITH 1001` it went on at 2,001, and a revert gave those ids again.

**Cause.** A value is the start plus the counter's position, and the column kept its position under the new start.

**Fix.** An identity that is added to a serial column of production's reads positions as a serial does, with its start as a floor and its increment as a stride. So neither the merge nor its revert moves any value. A new counter would have needed the old one raised at the revert. The mark is a new field, and waits for version 6.

**Later.** [A scale for each column](identity-added-again-adds-its-old-count.md) replaced the mark, and covers every identity.

**Tests.** `DefinitionsTest.aSerialThatBecomesAnIdentityCountsFromItsStartAndNeverBack`.
