# A write with its own `WITH` dropped the connection

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `WITH claimed AS (WITH picked AS (...) UPDATE ... RETURNING ...) SELECT ...` ended with `FATAL XX000`.

**Cause.** The binder cast whatever was not a plain write to a query.

**Fix.** It is refused with `0A000`, and `sql.md` lists it. The inner queries can be written in the outer `WITH`.

**Test.** `SqlMatchesPostgresTest.whatIsNotSupportedIsRefusedAsSuch`.
