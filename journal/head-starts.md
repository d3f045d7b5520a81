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

## What a second reader found

**The list of cheap operations had holes.** It allowed nearly every cast, and judged a constant by its stored bytes. On 1.1 million rows, with a request that nobody had approved:

| check that was requested | median update of production |
| --- | --- |
| `(CASE WHEN n > 0 THEN '1e131000' ... END)::numeric::text`, the casts four times over | 1,828 ms, from 4 |
| a cast of `'{a,b}'` to `char(10000000)[]`; arrays came after the list | 49 ms, from 11 |

A guard such as `n < 5 OR ...` keeps the branch's own build quick, so nothing showed before production paid. Mentions of columns were not counted either, and each dropped column bought one more step.
Now a constant is judged as it prints, an array by its elements, and only a column's text may be read as `numeric` or `jsonb`. The list is consulted once for each try, outside the catalog's update.
A bound on steps at run time would need no list, but rows over it would be misfits, and the shadow could then not be handed over.

A revert, which is the urgent build, did not pause a head start. Now it does.

**A wrong guess.** A new foreign key has every commit looked at for orphans, so it seemed to belong behind the approval. The median update of another column took 4.8 ms without, 5.0 with, and 4.6 with 30,000 orphans. It stays on the list.

**What held,** on two shards of three replicas: a second request, a rebase, the catalog's leader killed just after `merge apply`, production's leader killed during the review, `--keep 0`, an earlier merge's window that ran out on the same table,
DDL that references the table, a migration's `UPDATE` and its revert, and a restore and a branch of a time at which a head start was pending.

**Left as it is.** A node's budget learns its usual latency only while no switch is pending, so during a long review it goes by older figures, as it does while a swap is postponed.
A head start does not give its disk to an applied merge that lacks room.
