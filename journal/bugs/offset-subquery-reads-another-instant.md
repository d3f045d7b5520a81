# A subquery in `OFFSET` read another instant

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Beside plain writes, `OFFSET (SELECT count(*) - 1 ...) LIMIT 1` within one shard key gave no row in 380 of 1,094 tries.

**Cause.** To make the one request, the gateway computed the page. That ran the subquery as a request of its own, before the statement had an instant, and kept its value.

**Fix.** As for [a limit from the outer row](limit-from-the-outer-row-loses-rows.md). A subquery is no parameter of the client's, so nothing runs before the instant is fixed.

**Test.** `SqlMatchesPostgresTest.anOffsetCountsTheRowsOfItsOwnInstant`.
