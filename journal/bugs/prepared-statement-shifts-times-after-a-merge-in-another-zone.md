# A prepared statement shifted times after a merge in another zone

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A merge converted `timestamp` to `timestamptz` in Berlin's zone. An older prepared statement on a connection in UTC then gave 11:00 for a row that had given 12:00.

**Cause.** Results and parameters were converted in the connection's zone. Any zone survives its own round trip, so the check for exactness passed.

**Fix.** A schema does not say how it came about, so the gateway asks a shard for the conversions of the swaps since the statement was prepared. If all went by one zone, a column's own values are converted in that: a result that is the column or its `min` or `max`, and a parameter that is stored in it or compared with it.

`date_trunc('day', due)` is computed in the connection's zone, so no conversion of its result is right. Such a statement fails with 0A000 unless the zones agree, as it would in PostgreSQL.
The first version failed all statements in another zone, which was less than the manual had promised. Running the whole statement in the merge's zone was weighed: it would change `current_date` and the casts of other columns.

**Cost.** One request for each such statement and version of the schema. Before `upgrade finish` no shard can be asked, so the statement fails in any zone.

**Test.** `PreparedAcrossMergesTest.timesAreConvertedBackInTheZoneOfTheMerge`. A test of dates expected `22003` for an untouched row in another zone. It now expects the date, and the error once the row is no midnight.
