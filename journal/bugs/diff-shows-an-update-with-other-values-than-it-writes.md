# The diff showed `SET new = 'user'`, and the merge wrote `'admin'`

Found by independent model-run testing of 70dcf0bd. Two enum values had swapped names around the statement. A time that was read in New York showed no zone.

**Cause.** An `UPDATE` was printed as it was written, after the types had taken their last form.

**Fix.** `UpdateText` binds the written words at their place in the diff, in UTC. If they do not give what the merge does, the statement is printed from its values. That needs no list of causes, and also mends an assignment to a column that was dropped since. Two updates of one text are told apart by their columns' names.

**Tests.** `UpdateScriptTest` runs each diff and compares the row.
