# A stored cast missed its domain's later checks

**Found by:** The project's own records.

**How it showed.** A default, check or generated column with a cast to a domain passed values that a later check forbade. A view with one became unreadable.

**Cause.** A stored cast keeps only the base type. A view is bound at each read, and a cast to a domain with checks is refused.

**Fix.** Such a stored cast is refused, and so is a check on a domain that a view casts to, also through a merge or revert. Making casts follow their domain would need a new stored expression, for a rare form.

**Test.** `DefinitionsTest`.
