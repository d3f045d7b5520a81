# A revert left array elements outside their type

Found by independent model-run testing of 70dcf0bd. A `numeric(6,2)[]` held 2.500000.

**Cause.** `InPlace` did not unwrap arrays when it asked whether a cast pads, so the rows were only checked.

**Fix.** That answer chooses trees in apply, and must stay. The revert's plan writes such a cast inside a `Bounded`, which every release computes.

**Tests.** `ConversionCycleTest.aLaterValueIsWorkedOutBackwards`.
