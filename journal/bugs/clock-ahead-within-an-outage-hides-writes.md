# A clock that was ahead within an outage hid writes from a branch of the past

Found in the project's own records, as what [two earlier fixes](steadily-fast-clock-hides-writes-from-the-past.md) left.

**How it showed.** The catalog was down for 22 s, and a shard's clock was 20 s ahead for the first write of those. A time at the outage's end gave a branch with none of its rows, where it should be refused.

**Cause.** The log's own times said when the first write after a moment came. Each earlier fix corrected those times for one more way of being wrong.

**Fix.** They are not read any more. A moment stands for the 10 s after it, and for longer only if the next moment has the same positions. A restore has always had that rule.

It had been passed over, since one write during a failover would make a whole idle night doubtful: the catalog kept the end of an idle spell only once it saw the next write. It now keeps the last moment again every 5 s while nothing is written, so only the failover itself is unwatched.
The leads that moments noted, and the shards' reports of their clocks, are gone.

**Cost.** An idle cluster logs one small entry on shard 0 every 5 s, a fifth of what a busy one does. A time over 10 s into an outage is now also refused if the outage's first write really came later. The message names the last moment, which then has the very same rows.

**Tests.** `LapsesTest.aWriteThatClaimsToBeLateInAnOutageIsNotBelieved` and `PastBranchTest.aQuietSpellHasMomentsOfItsOwn`, which both failed before, and the script.
