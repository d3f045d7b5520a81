# An approved `VALIDATE` was left out

Found by independent model-run testing of 7986ff5f. Production had replaced the key by a `NOT VALID` one of its name.

**Cause.** A validation counts as no change to a constraint that the other side drops.

**Fix.** It conflicts if a key or check that is not valid has taken the name. A plain drop still wins.

**Tests.** `MergeCasesTest.aValidationConflictsWithAReplacement`.
