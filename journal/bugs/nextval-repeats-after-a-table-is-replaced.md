# `nextval` repeated its values after a table was replaced

Found by independent model-run testing of 70dcf0bd. A merge renamed `invoices` away and made it anew, and `nextval('invoices_id_seq')` began at 1 again.

**Cause.** The name of a column's sequence was derived from its table's and its own each time, so it passed to the new table.

**Fix.** From version 6 a rename stores the name, as PostgreSQL keeps it, and a new counter stores a numbered one. `ALTER SEQUENCE` and `ALTER TABLE` rename such a sequence, as Rails asks after a table's rename. The diff and `schema` print those renames. A stored name is no change to the counter in a three-way merge.

**What a generated test then found.** Two sides could give two counters one name, in 1 of 500 seeds. That now conflicts. The diff also drops a serial's sequence with its default, which PostgreSQL would have kept.

**Cost.** After a table's rename, its sequence no longer answers to the new name.

**Tests.** `DefinitionsTest.aSerialsSequenceKeepsItsNameUntilItIsRenamed`, `DefinitionMergesMatchPostgresTest`.
