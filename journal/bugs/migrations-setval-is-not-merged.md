# A migration's `setval` was accepted and not merged

**Found by:** The project's own records.

**How it showed.** By reading: production would give the values that the migration meant to skip.

**Cause.** It moves only the branch's counter, and is no edit of the schema.

**Fix.** A migration refuses it, as it does `INSERT`, and names `RESTART WITH`.

**Test.** `DefinitionsTest`.
