# A prepared number met text through a subquery, a `UNION` or an upsert

**Found by** independent model-run testing of 95eaa617.

**How it showed.** After a merge of numbers to `text`, 7 of 252 prepared statements gave another answer with no error. An upsert of `1.5` inserted a row beside the key `1.50`.

**Cause.** [Our earlier fix](prepared-number-is-compared-as-text.md) looked at one expression at a time, and took the top of each for stored or returned. A subquery's result is neither.
An upsert was not checked at all, since a number can still be assigned to a column of text.

**Fix.** `ParameterUses` replaces that. It walks the whole statement, and a use is unsafe unless it is one of a few known ones. Storing in a unique key is a test for equality, and what
`ON CONFLICT` does with `excluded.c` is done with the value for `c`. `SentParameters` no longer keeps the described type for a use that loses its meaning, so that gives `0A000` too.

**Cost.** Some harmless statements must be prepared again, such as one with an integer under a cast or in a subquery's result. PostgreSQL lets the upsert through.

**Test.** `PreparedAcrossMergesTest.aParameterThatHasBecomeTextIsTakenOnlyWhereItKeepsItsMeaning`.

**Left as it is.** A parameter whose type the client declared is assigned as that type, and a statement that is prepared anew compares texts, both as in PostgreSQL.
