# A prepared statement shifted times after a merge in another zone

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A merge converted `timestamp` to `timestamptz` in Berlin's zone. An older prepared statement on a connection in UTC then gave 11:00 for a row that had given 12:00.

**Cause.** Results and parameters were converted in the connection's zone. Any zone survives its own round trip, so the check for exactness passed.

**Fix.** A schema does not say how it came about, so the gateway asks a shard for the conversions of the swaps since the statement was prepared. Unless all went by the connection's zone, the statement fails with 0A000, as it would in PostgreSQL.

Converting a column's own values back in the merge's zone was tried, and [moved stored times](time-read-and-written-back-drifts-after-a-merge.md). Running the whole statement in that zone would change `current_date` and the casts of other columns.

**Cost.** One request for each such statement and version of the schema. Before `upgrade finish` no shard can be asked, so the statement fails in any zone.

**Test.** `PreparedAcrossMergesTest.timesAreConvertedBackOnlyInTheZoneOfTheMerge`.
