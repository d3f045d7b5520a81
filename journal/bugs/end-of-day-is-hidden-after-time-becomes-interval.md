# An older branch hides a row with the time 24:00 once its column is an interval

**Found by:** A model-run tester, who saw one row leave an older branch after a merge of many conversions. [A script](../../regressions/branches/end-of-day-is-hidden-after-time-becomes-interval.py) shows it. By reading, 0.5.0 has it too.

**How it shows.** After the merge, `branch verify` exits 4. Once production writes the row again it is a misfit on the branch, and it still is after the merge's revert.

**Cause.** `time` to `interval` is on [the list](../reversible-conversions.md) of conversions with an exact way back. But the cast back takes 24 hours to 00:00, so the exact cast refuses it. A revert has a case of its own for that, in `KeptTable.withEndOfDay`.
An older branch has none, and its trees follow a revert by composing both ways.

**Fix.** From version 7 the catalog marks a stored change that makes intervals of times, and a marked change's way back has a revised exact cast: see `EndOfDay`.
Replicas work out the way back while they apply the log, so a merge that was logged earlier keeps the old one. A branch from before such a merge must be rebased or made again.

A revision on the forward cast would have made it unequal to stored casts, in indexes and in the three-way merge. New `Rules` would have changed the way back of merges whose trees are already built.
`KeptTable.withEndOfDay` stays, since reverts under version 6 need it.

**Test.** That script.
