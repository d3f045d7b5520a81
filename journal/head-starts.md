# A merge is built while it is reviewed

**Problem.** A review takes minutes or hours, and production's build began only after it. For a person, the merge's third of the cycle can be hidden whole. The benchmark gains nothing, since it times from the request.

**Options.**
- *Queue the merge's own task at the request, and hold it before the swap.* That task's end is the merge's end in a dozen places, and it would have had to give way without ending. A mistake there swaps what nobody approved.
- *A task of its own, which hands its switch over.* Chosen. It has no code that arms a shard. At `merge apply` one update of the catalog checks that the merge would have planned the same stored change, that its
  approval covers it, and that nobody is ahead. Otherwise the switch is cancelled, and the merge starts as if there had been none. The shards know nothing of this.

**What was nearly missed.** A shadow is kept current by each write. So a head start lets any developer run an expression inside production's writes, with no approval, and one costly
generated column had been seen to stop a shard. Before the approval only a short list of cheap operations is built. Arithmetic on `numeric` is not on it, since a constant of a few bytes can have 100,000 digits.

**Giving way.** A head start could watch for waiters, but DDL knows what it touches only once it has planned. So whoever waits cancels it. Its task's id holds the version of production's schema
and the merge's state, so it is tried once for each, and a failure such as a lack of disk makes no loop.

**Cost.** Writes to the table also write its shadow for the length of the review, as they do for a merge whose swap is postponed.

**Gain.** A generated column and an index on 1.2 million rows, two shards of three replicas, 100 updates a second, on a busy machine: after a review of 40 s, `merge apply` took 0.8 s, of which the catalog's part was 0.1 s.
The new column's sum matched the 5,106 updates. That is one run.
