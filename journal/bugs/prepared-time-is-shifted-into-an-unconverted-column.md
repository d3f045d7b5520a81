# A prepared time was shifted on its way into an unconverted column

**Found by:** Independent model-run testing of a21dfec2. No release had it: it came with [converting in the merge's zone](prepared-statement-shifts-times-after-a-merge-in-another-zone.md).

**How it showed.** A merge in New York made `first` a `timestamptz`. In UTC, a prepared upsert with `SET last = excluded.first` stored 15:00 for 10:00. A `FULL JOIN ... USING (first)` missed a row.

**Cause.** The parameter counted as only stored or compared, so it was converted in the merge's zone. `excluded` and the join then cast it, or its partner, in the connection's.

**Fix.** Both give `0A000` again. `SET first = excluded.first` still works.

**Test.** `PreparedAcrossMergesTest.timesAreConvertedBackInTheZoneOfTheMerge`, and the script.
