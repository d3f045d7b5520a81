# SET DEFAULT failed for a parent that its statement inserts again

**Found by:** The project's own records.

**How it showed.** `WITH gone AS (DELETE FROM parent ...) INSERT INTO parent ...` gave `23503` if a child's default was that parent.

**Cause.** Other checks that fail in the middle of a statement wait for its end. This one failed at once.

**Fix.** The action is put off to the end of the statement, and fails only then. Only statements that failed take that path.

**Test.** `evaluation.sql`, and the script.
