# A merge dropped a column without the check that guarded it

Found by independent model-run testing of 70dcf0bd. `ADD CHECK (cents = dollars * 100); DROP dollars` destroyed a value at which PostgreSQL stops.

**Cause.** A merge tests only the last schema, and only a migration session refused statements that hide a test.

**Fix.** `LossWatch` refuses, on any branch session, a statement that destroys production's values under a constraint of the branch's own. From version 6 a branch also remembers the columns of checks that it has dropped again. Using the migration's watch everywhere would have left no way to take an edit back.

**Left open.** Edits that a branch made on 0.4.0 are not judged, and a `NOT NULL` or a key that was dropped again is forgotten.

**Tests.** `LossWatchTest`, `DefinitionsTest.aCheckThatWasDroppedAgainStillSavesItsValues`. The random tests now skip such statements, as they skip other refusals.
