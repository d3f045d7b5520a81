# A rewrite of `json` failed at `merge apply` with an internal error

Found by independent model-run testing of 70dcf0bd. The log had "operator does not exist: json = json".

**Cause.** A preimage checks itself with `IS DISTINCT FROM`.

**Fix.** For `json` and its arrays it compares the stored bytes. Other types keep equality, or 250.0 would lose its way back.

**Tests.** `ConversionCycleTest`.
