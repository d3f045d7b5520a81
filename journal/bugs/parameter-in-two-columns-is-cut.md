# A parameter that went into two columns was cut

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `VALUES ($1, $1)` into a `date` and a `timestamp` stored midnight in the second. PostgreSQL refuses it with `42P08`.

**Cause.** The first column gave the parameter its type before the second mention was read, so that one was cast from it.

**Fix.** `Binder.assignAll` reads a whole row of `VALUES`, or a whole `SET` list, before it converts any value. The two types then meet, and are refused.

**Test.** `StatementsMatchPostgresTest.aParameterIsNotCutToTheFirstOfTwoColumns`.
