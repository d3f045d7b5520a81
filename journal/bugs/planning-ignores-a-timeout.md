# Planning ignored timeouts and cancels

**Found by:** The project's own records.

**How it showed.** Nested `BETWEEN` doubles its operand at each level, and was planned to its end or to the limit on terms.

**Cause.** Nothing looked at the request to stop, and a `Parse` message started no timer.

**Fix.** The binder looks every 256 terms, and `Parse` has the timeout, as in PostgreSQL.

**Test.** `BinderTest.aCheckStopsTheBindingOfRepeatedOperands`.
