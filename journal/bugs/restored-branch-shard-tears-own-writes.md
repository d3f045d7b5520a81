# A branch shard that was put back tore own writes and pauses

Found by the project, as another form of [the torn transfers](snapshots-of-different-moments-tear-transfers.md).

**How it showed.** With one branch shard put back, one branch showed half of an `UPDATE`. Another, paused again since the copy, stood at two different cuts.

**Cause.** Only schema versions, and whether a branch was paused at all, were compared.

**Fix.** Branch shards [compare their histories](../one-history.md) as production's do, for each branch by itself.

**Test.** The script.
