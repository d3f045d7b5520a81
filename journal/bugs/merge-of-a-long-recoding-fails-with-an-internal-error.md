# A long recoding failed at `merge apply` with an internal error

Found by independent model-run testing of 70dcf0bd. It was an `UPDATE` with a `CASE` of 700 values.

**Cause.** The preimage repeats the update several times, so it passed the limit on a mapping where the update did not.

**Fix.** A preimage that is too large becomes "cannot be worked out": untouched rows revert, and later ones need `--fill`. `merge request` plans the revert, and refuses with the reason if that still fails.

**Tests.** `ConversionCycleTest.aLongRecodingKeepsItsOldValues`.
