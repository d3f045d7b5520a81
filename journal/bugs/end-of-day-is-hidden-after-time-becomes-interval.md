# An older branch hides a row with the time 24:00 once its column is an interval

**Open.** Found by a model-run tester, who saw one row leave an older branch after a merge of many conversions. [A script](../../regressions/branches/end-of-day-is-hidden-after-time-becomes-interval.py) shows it. By reading, 0.5.0 has it too.

**How it shows.** After the merge, `branch verify` exits 4. Once production writes the row again it is a misfit on the branch, and it still is after the merge's revert.

**Cause.** `time` to `interval` is on [the list](../reversible-conversions.md) of conversions with an exact way back. But the cast back takes 24 hours to 00:00, so the exact cast refuses it. A revert has a case of its own for that, in `KeptTable.withEndOfDay`.
An older branch has none, and its trees follow a revert by composing both ways.

**Why it is not fixed yet.** Replicas work out the way back while they apply the log, so it cannot change for a merge that is logged. The forward cast needs a revision, given from version 7 on, which the exact cast then inherits.
That cast must stay equal to stored ones in indexes and in the three-way merge, which was not worked out.
