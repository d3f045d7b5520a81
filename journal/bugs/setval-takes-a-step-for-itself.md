# `setval` took a step for itself, and ignored a null

**Found by:** The project's own records.

**How it showed.** With `INCREMENT 10`, `setval(s, 3, false)` was followed by 10. `setval(s, n, NULL)` moved the sequence.

**Cause.** `setval` leased one step that ended at the new position. A counter that stood less than a step before it went past it. A null was read as true.

**Fix.** It leases no positions, from the new one on. No release ever logged an empty lease, so old logs replay as before. A null argument gives null.

**Test.** `sequences.sql` in `StatementsMatchPostgresTest`.
