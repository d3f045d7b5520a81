# DDL or a rebase over many own rows never ended

Found by independent model-run testing of b66318f8.

## How it showed

A branch had inserted 1,000,000 rows, and ran `CREATE UNIQUE INDEX`. The statement never ended, and dozens of scans took the branch node's processors. On a busy machine 18,000 own rows did the same to a rebase.

## Cause

Each report on a ready switch, and each attempt to swap, searched the own rows for collisions anew. The catalog waits 2 s for an answer and then asks again. Once a search took longer, no answer came in time, and every request added a search.

## Fix

`MisfitSearches` runs one search at a time for a switch. A report that it outlasts by half a second says `verifying`, and the result then stands for later reports.

An attempt cannot wait for such a search either, since the other shards stay armed for only 10 s. So it is refused, and the shard searches once more under a *trial*: an attempt that never votes, and checks each commit as an attempt does.
The next attempt relies on that result for as long as all commits have fitted. One that does not fit, or is too large to check, ends the trial. Each refused attempt counts towards the 10 minutes after which DDL gives up.

A slow search thus runs twice. A row of production's that arrives after its snapshot and does not fit becomes a misfit, as if it had come after the DDL.

Letting the attempt itself last longer was dropped on reading: the feed's large commits and every branch's catching up wait while a shard has an attempt.

## Tests

`SlowSearchSimulationTest` makes each search take 12 s beside a writer, and then writes a duplicate during the second search.
