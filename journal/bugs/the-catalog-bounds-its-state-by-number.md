# The catalog bounded its state by number

**Found by:** The project's own records. It was reasoned, not seen.

**Cause.** It kept 2,000 results with all their notices, 5,000 merges with all their SQL, and every change of production since the oldest branch's base. All of it is in the heap, and in the log that each start replays.

**Fix.** Past 4 million characters, older results lose their notices and keep their outcome, so a repeated request still does not run twice. Past 16 million, the oldest merges that have ended go.
History cannot go while a branch needs it, so past a third of the heap production's DDL and merges are refused, with the branch's name. Reverts are not.

**Test.** `ReplayTest`, and `history-under-an-old-branch-kills-a-node`.

**Along the way.** With that limit in place, a branch node of 512MB died first, after 14 changes: each of its shards kept its own copy of the same history. They now share one.
The limit still follows only the catalog's heap, so branch nodes that are much smaller than the catalog can run out first. That was not tried.
