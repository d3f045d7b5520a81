# A time that was read and saved unchanged moved at every save

**Found by:** Independent model-run testing of b42ca4f9. No release had it.

**How it showed.** A merge made a `timestamp` a `timestamptz` in Berlin's zone. An application in UTC, with older prepared statements, then added two hours to a row whenever it saved it.

**Cause.** [A fix](prepared-statement-shifts-times-after-a-merge-in-another-zone.md) converted results back in the merge's zone. A parameter with a declared type or a cast is read in the connection's.

**Fix.** That conversion is removed. If the zones differ, the statement gives `0A000`, as PostgreSQL does for such a result. Converting more parameters would not do: the write may be prepared after the merge, or run on another connection. The same holds for an old write beside a new read.

**Cost.** Clients that do not prepare again by themselves see that error.

**Test.** `PreparedAcrossMergesTest.timesAreConvertedBackOnlyInTheZoneOfTheMerge`, and the script. That test and the one of dates expect again what they did before the removed conversion.
