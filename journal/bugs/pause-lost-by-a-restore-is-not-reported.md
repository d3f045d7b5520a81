# A branch moved, and was shown as paused

A lead from the project's own records, repeated on 3419548c.

**How it showed.** The branch cluster was put back from a copy made before a `branch pause`. The branch was fed again, `branch status` said `paused` with no problem, and another `branch pause` did nothing.

**Cause.** Only a new leader of the catalog compared its pauses with the shards', and a restore of the branch cluster starts no term there.

**Fix.** `branch list` and `branch status` name the loss. `branch pause` on a paused branch asks the shards, and makes a new cut if one feeds it.

**Tests.** `RestoreTest.aPauseThatAShardHasLostIsReportedAndCanBeMadeAgain`, and the script.
