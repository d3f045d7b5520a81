# A migration passes rows that fail half way

**What happened.** `ADD CHECK (a = b); DROP a` merged although production had since written rows where the two differ, and so destroyed what PostgreSQL would have kept. Unique keys, foreign keys, generated values and index expressions that failed only between two updates passed too. No release had it.

**Cause.** A merge runs the net change, and an update carried only checks and `NOT NULL`.

**Fix.** [Guards for what depends on one row, and a refusal of the rest](../updates-as-edits.md#constraints-half-way).

**Test.** `RandomUpdatesTest`, and `MigrationSessionsTest.onlyAnOrdinarySessionMayHideARowThatFailsHalfWay`.
