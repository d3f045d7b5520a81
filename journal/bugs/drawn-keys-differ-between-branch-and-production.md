# A branch and production knew the same rows by different random keys

Found by model-run testing of cd8d243a, before any release. A branch hides production's rows by their key in its own schema. Dropping a primary key gives the rows
ids that are hashed from a seed and the old key, and three things changed those ids with no sign that a key had changed.

| what was done | what went wrong |
| --- | --- |
| Two branches dropped the same key, one merged, and the other was rebased | The merge took the two fills for one, and production's seed won. A deleted row came back, and an updated one showed twice. `branch verify` passed |
| A branch added a key and dropped it again | The ids were hashed from that key, which production never enforced. Of five rows the branch showed two, and listed the others as duplicates under a constraint with no name. The merge used production's key, so the branch's deletes came undone there |
| A branch dropped its key, then added a random one | The merge took the row id for a key that nothing enforces, and drew the new keys again |

A declared key that is filled by `gen_random_uuid()` or `now()` had the first two faults too.

**Fix.** Keys that each side drew for itself are a conflict. A branch's edits get at once the keys that their merge would give (`RandomFills.withDistinctKeys`),
and a random UUID counts as telling rows apart.

**Wrong guess.** A fixed seed for row ids would make two branches agree, and need no conflict. But rows that production inserts after its merge draw their own ids,
while the older branch hashes their key, so its deletes of those would still come undone.

**Tests.** `PlacementTest`: `keysThatEachSideDrewForItselfConflict`, `aKeyThatCameAndWentTellsNoRowsApart`, `aRandomKeyThatFollowsRowIdsIsMergedAsItShowed`.
