# The shorter cycle at full size

## The problem

Twelve shards took 118 and 121 s after [the direct builds](direct-builds.md). The 48 shards of [this run](runs-at-scale-before.md#forty-eight-shards-at-301eb0d5) took 292 s. Most shards were as quick as at twelve: had each phase ended with
its 44th shard, the alter would have taken 36 s and the merge under 51. With four times the machines, something rare happens in every phase, and the cycle waits for it. The run was of `301eb0d5`. [What has changed since](#what-has-changed-since) has run only on twelve shards.

| Phase | Cause | How we know | What might mend it |
| --- | --- | --- | --- |
| Branch | Two branch leaders lost an election within about a second of starting their copy, so two machines took two copies each, at 27 and 37 MB/s | Their logs. Why they fell silent is not known. Their JVMs were cold, and the builder's rehearsal now starts at that moment | Start the rehearsal later, or let the lead go back while the copy is young |
| Alter | Those machines built two shards each. Meanwhile their third replica fetched a Raft snapshot, which counts as awaited | The builder had 0.2 to 0.5 cores during the fetch, and 1.2 to 1.5 outside it. The builds took 78 to 100 s | Since mended: [a slow fill was probably taken for dead](bounded-lag.md#a-fill-that-was-taken-for-dead), and such a snapshot now gives way |
| Merge | Two machines of one shard lost 30 to 48% to their hosts, and built at the budget's floor of 0.25 cores | Steal time, and each thread's processor time | Take the finished files from the replica that has them. That one was done after 42 s |
| Settling | The slower of those machines went on at the floor for lesser work | The same | The same |
| After the swap | A leader compacted at 0.4 cores while it wrote 3 MB/s, and held writes for up to 438 ms | Each thread's processor time, on one of three such leaders | The budget charges a compaction for what it writes. One that drops a deleted table writes nearly nothing, and should pay for what it reads |
| The swap | The p99 was 150 ms for half a second | The slow writes group by gateway. At twelve shards a gateway's compiler took 0.3 cores then | Not tried |

A third cycle, on branch nodes that were warm by then, took 68 s to alter and 74 to merge, with three small merges beside it.

## The peak

At 35,000 writes/s the cluster completed 20,000 a second before any branch existed, and 25,000 while it was copied. At each moment one shard held up to 94% of the waiting time of the load machine that we looked at: first shard 42, then 41, then 43. Their leaders had
7 to 20% of their machines idle, and their hosts took another 8 to 15%. The lead moved, but a peer was no better off. Each load machine has 64 connections, so one such shard soon held them all.

A cut needs every shard within 100 ms, so the branch could not start for two minutes, until we lowered the rate. The first release carried this rate with 36 more gateways, [on other hosts](runs-at-scale-before.md#at-the-peak).

## The rehearsal

The whole sequence ran first on twelve shards, on one load of data, while the code changed under it. Every node was killed and started with newer code five times, and seven machines were destroyed or taken away.
All 384,377,531 rows were right at the end. It found [two faults in replacing a slow leader](placing-leaders.md#a-machine-that-is-slow-in-short-pieces), and [a priority inversion](direct-builds.md#wrong-guesses-and-what-was-not-taken).

It also showed work that we [traced only later](compactions.md#a-purge-rewrote-the-table-for-each-piece). After a merge that could be reverted had lost that chance, and a column had been added and reverted, the replicas that we looked at compacted at half a core for the five minutes that we watched. A cycle
at those shards' share of the peak then took 276 s.

## What has changed since

| Cause | Change | On twelve shards, at `4f3657ca` |
| --- | --- | --- |
| Lost elections | [A first copy stays on its machine](placing-leaders.md#a-first-copy-stays-on-its-machine) | On cold nodes each machine copied and built one shard. Two in 48 may well be none in twelve, so that proves little |
| Stolen machines | [The floor follows the host](one-budget.md#a-host-that-takes-the-processors) | Not shown, since no such machine held up a merge |
| Compactions | [They pay for their processor](compactions.md) | After the swap leaders compacted at 0.13 to 0.36 cores, least on the fullest machine. The p99 was still 1.6 times idle |

[That run](runs-at-scale-before.md#twelve-shards-at-4f3657ca) took 145 s, where twelve shards had taken 118 and 121. Its machines were others, and no old code ran on them, so how much is theirs is not known. These remain.

| Miss | What we saw | What might mend it |
| --- | --- | --- |
| Alter | Ten branch leaders built in 21 to 35 s, and two in 41 and 43 | Let a quicker peer fill in and build beside a slow leader |
| Slow writes | Shard 5's lead went to the follower that had built first. As a leader it used 1.2 of its 2 cores beside compactions, and its shard's loop two to four times what others did. It stalled with nothing to compact too. Timers were not late enough to move the lead | Return the lead once the old leader has built. Why that loop was so dear was not traced |
| The idle p99 | Transfers are 5% of the writes and take two rounds again. Their p99 was 58 ms, against 39 at full size with one round | |
| Alter with 25 branches | Each machine also built another branch's copy of the table, for three shards, and some leads moved to whoever had less work | Not tried |
| The first small merge | A swap of production's waits on the branch cluster until [a majority has the seed](one-copy.md#when-every-copy-is-lost). We take that for its 27 s | Not tried |

After a shard's only copy was lost, its stalled leader twice began a handover to the wiped replica, which was preferred and lacked as much. Neither took place, and the shard had nothing to serve meanwhile.

## Wrong guesses

- **That twelve shards would predict 48.** They predicted the median shard. The fault that loses a shard's only copy also missed at this size, since a peer had filled in while the branch waited for its slowest shard.
- **That more threads would load faster.** Five to a machine took 12 minutes, where two had taken 10 in the first release's run.
