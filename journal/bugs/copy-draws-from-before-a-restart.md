# An open COPY drew from before a RESTART

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** Rows that were sent 3 s after `ALTER SEQUENCE ... RESTART` had returned got ids below its value.

**Cause.** A restart is only a floor in the schema, and a `COPY` keeps the schema that it began with.

**Fix.** A `COPY` whose defaults use a named sequence reads each batch's rows, then the newest schema, and only then draws.

**Cost.** Such a `COPY` has smaller batches, and reads the schema for each.

**Test.** `SessionsAcrossSwapsTest.aCopyDrawsFromItsSequenceAsARestartHasLeftIt`.
