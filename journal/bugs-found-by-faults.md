# Bugs found by faults

[The checker](../docs/guarantees.md) was written from the promises and the docs, apart from the product's code.

## How it decides

Two things make a history hard to check: a commit whose outcome is unknown, and finding the order of writes. A general
search for a linearization grows exponentially with unknown outcomes on a hot key. So the rows carry the answer. Each
write raises a version and puts its id at the front of a trail of the last twelve, and any later read then says which
writes happened and in what order. Values are still computed only from what clients sent, and the order is checked
against real time and against commit positions.

The schema is read off the rows in the same way. Every merge redefines one generated column to end in the merge's number,
so each row shows its schema, and prepared statements keep one shape across swaps.

## In the product

| Seen | Fault | Cause | Fix |
| --- | --- | --- | --- |
| A branch replica never caught up: "cannot apply the command after index 9 yet" | Empty disk, after the mirror had been seeded a second time | It replayed the start and the adoption of the first seed in one batch. The adoption was noted before the copy existed, so when no source held the files it waited instead of fetching a snapshot. | The copy sees that its adoption is due |
| `branch verify` exited 1 with every node up | None at the time: a shard went back to its preferred leader, 10 s after a restart | The old leader dropped the view that was being compared | The shard is verified afresh |
| A plain `SELECT` failed with `40001` | The same return, on a branch shard | Cursors belonged to the leader's term, though their snapshot outlived it | They belong to the replica, and finish there |
| One full disk of three failed 132 writes in 5 s | Full disk on a production leader | The leader looked only at its own disk | It hands over to a replica with room. Commits wait for that successor. |
| `branch rebase` refused for ever, with a duplicate key for each of the branch's own rows | None: a merge changed the primary key and rewrote values | The branch was held before that merge. It hid the production rows that it had replaced by their old keys, and looked for collisions among rows with the new ones. | They stay hidden across the new key |
| A gateway stood still for 23 s and dropped connections with no error | 100 connections sent 4 MB rows to a gateway of 768 MB | Copies of large messages were not counted, and filled the heap | They wait up to 10 s for room, and then get `53200` |
| A 333 MB seed was copied again in full, twice out of two | Power loss on the branch cluster once the copy was complete | The start of the seed was only in the Raft log. After the restart, the sweep of leftovers ran before the log was replayed, knew of no seed, and deleted the copy. | The store is flushed before the copy starts. 333 of 334 MB were then kept. |
| Writes waited for as long as the fault lasted, up to 4.9 s | One cut link, or one frozen thread in a leader | Raft's heartbeats still flowed, so nothing replaced the leader | [A detour by way of a follower, and a handover when the loop is stuck](short-outages.md) |
| A running query failed with `40001` | Clean restart of its node | No other replica has its snapshot | It gets 10 s to finish after the handover |
| One row stayed locked for 5 s, and seven of eight clients queued behind it | The cut link between a gateway and a leader healed | A transaction's first statement went into the cut link, was sent again by the detour, and committed. TCP then delivered the first copy, which began the transaction anew with nobody to end it. | The leader remembers which transactions have ended. 14 more cuts held writes for 359 to 385 ms. |
| A branch shard lost all three replicas, and stayed down | One flipped bit in the checkpoint that production lent for a seed | A transfer's checksums cover only the wire, and adopting a file reads few of its blocks. All three replicas took the bad block, met it in the next build and discarded their state, which left none to fetch from. | Every block is checked before a seed is adopted, and a failed seed turns to another replica |
| `40003`, "no longer remembers it", after as little as 175 ms, 12 times | A gateway had just started, on shards that had run for over 10 minutes | A request says how far the shard's log had come before it was first sent. A new gateway said 0, so when it sent a write again, the shard could not rule out a receipt that it had dropped. | A gateway that has not heard from a shard for a minute first asks where it stands |
| Rows stayed locked for 5.3 s with no client holding them | A gateway's isolation ended | A rollback was tried for 1 s and given up. The simulation reproduced this; that it caused this stall is inferred. | [Rollbacks are repeated, and a leader asks the gateway about an idle transaction](orphaned-locks.md) |
| A write took 8 s | Loss of a leader, just after power loss on everything | The saved transactions of a dead gateway got a fresh 5 s at each new leader | The same question ends them in about 0.3 s |
| Writes waited for 1.3 s | Connections to a leader were blocked | Its heartbeats still went out, so it was replaced only after it resigned | [It falls silent after 250 ms](short-outages.md) |
| The lead moved 3 times in 0.6 s | Full disk on a leader | A successor that was slow to commit its first entry handed back to its full predecessor | [A leader does not escape to a peer that is less fit](damaged-lenders.md) |
| The same, on three shards | Power loss on all of production | A leader that was still replaying its log handed over to any peer a few entries further on | It hands over only to one that has finished |
| Writes took up to 1,124 ms, 10 s after a restart | Any that restarts a preferred leader, at peak load | It took its shards back with cold code, and the compiler filled its four cores | [It warms up first](jvm-pauses-and-cold-starts.md) |
| A replica stayed down for 4 minutes after its disk had room again | Full disk during a flush | RocksDB refuses writes after a failed flush, and did not resume | [The store is reopened at its last flush](damaged-lenders.md#a-store-that-never-resumed) |
| A dropped table left a file behind | None: a check for leftovers | The sweep's flush set off a compaction of the table that it then dropped, and RocksDB lost track of the output | A sweep that dropped something has RocksDB search its folder |
| `branch create` stood still for 4 minutes, with no error | A damaged copy of a seed on one branch replica | Both followers' copies had a bad block, the second most likely by way of the first. They waited for the leader to begin another seed, but it looked only at its own copy, which was sound. | The leader asks whether a majority can still get the seed |
| A damaged store stayed on disk for good | Damaged tables on a branch replica | It was moved aside, and only the next damage deleted it | It is deleted once a snapshot replaces it |
| Branch replicas kept up to 27 MB with no branch left | None: the check for leftovers | The files of the mirror's emptied spool went only at the next full flush, which an idle store never makes | An emptied log frees its files |
| Small dropped tables stayed on an idle replica | The same check, in the short suite | They share files, and only a range of over 1 MB was compacted | A sweep compacts any range in a family of up to 4 MB |
| A lost leader held writes for up to 4.2 s | Any loss of a leader, at 48 shards | [The new one made some 165 TLS handshakes at once](handshakes-at-failover.md) | Production's nodes stay connected |
| Commands took 3 to 20 s longer, and a healthy catalog node did not answer `status` for 4 minutes | None: the `tls` lane on a machine with a name server, which its nodes could not reach | The JDK's HTTPS server looks up each client's name before the handshake. We first blamed starved processors, until the delays proved to come in steps of 3 s. The machines of other runs had no name server. | Reverse look-ups are switched off. The same 17 faults then took 5 minutes, not 13. |
| Two branch followers stayed behind for over 4 minutes | None: a migration of 330 MB every 40 s | They applied nothing while they built, at low priority | [Their lag is bounded](bounded-lag.md) |
| A whole seed of 666 MB was thrown away and copied again | Power loss on the branch cluster once the copy was complete | While the files were checked again, the copy reported no bytes. The trial of lenders read that as 0 MB/s, so any rival won. An earlier run passed only because the check ended within the trial. | A folder that is whole counts as held |
| A `COPY` into a table that no merge touched failed with `40001` | None: two other tables swapped, and the lead moved for balance, within its 3 s | `CrossedSwaps` belongs to the leader's term, and the replicated state keeps only the last swap | The state keeps the version at which each table last changed |
| `merge apply` exited 3 | None: another merge's rewrite had just begun to rebase the branch | The command waited for such a rebase, but one could begin between its wait and its decision | It waits again, up to three times |

None of these lost a write or gave a wrong row. Two came from the step after recovery, when leaders move back, which no
test of a single failover reaches. Most of the later ones showed in the first runs of a new kind of check, after more than 600
faults had passed without them: more kinds of work found more than more faults did.

The bad block and the early `40003` broke no rule in the run of 562 faults that showed them. One was in the nodes' logs, where two replicas discarded their
state although only the third had been damaged. That fault flipped a bit in every file, so some damage always showed on opening;
a single bit in one file then brought the shard down. The other was in a list of all errors by message and fault.

The [simulation](../docs/simulation.md) found one more, at seed 1072. A branch's shards could show an edit that the catalog had not
recorded yet, and a merge request then opened a merge without it. The catalog now answers "unavailable" to a request while its branch is switching schema.
At seed 1756 a swap rightly failed a commit, but the shard that had asked changed its leader before it heard why. The next one asked again, and
the client was told that its transaction was lost. The deciding shard now keeps its last 1,000 refusals.

A review of the store found a way to lose rows that no fault had hit: [a checkpoint or a compaction could make half a batch durable](store-layout.md#every-flush-must-cover-every-family).
And a merge [broke promise 2 under a processor quota](stalls-under-a-quota.md), which no lane has.

### A write that ended 2 s after the others

After a gateway's isolation healed, one write that it had caught ended 2.1 s late, and two others waited 1.1 s for its row locks. We suspected the
router's resend after 2 s. Playing that one fault 135 times, with a trace of each slow call, showed the late writes again, and cleared the router:
the shard had answered at once, and the transaction then sat idle. The latest ends fell at 6.5 to 7 s after the cut, where TCP's fifth retransmission does.

JDBC sends `BEGIN` with the first statement, and the gateway answered it in a packet of its own. If the cut caught that packet or its acknowledgement,
the statement's answer had to wait behind it. The two answers now go together. A first statement ended over 0.7 s after the rest in 6 of 90
isolations before, and in none of 60 after. A client whose own packet is lost still keeps its locks until TCP repeats it.

### Short builds on busy machines

On separate machines, `60d2cb5` held 13 writes for 304 to 381 ms, and 11 of them began within about a second of a merge's build.
[Short builds](short-builds.md) has the causes and what was tried.

### Clean restarts on shared cores

Restarts that hold a write for over 100 ms do so seconds after the handover, mostly as a merge begins to build. A scheduler trace of the `peak` lane, whose
11 nodes share 16 cores with the clients, showed them 80% busy with the tracing, and about 90% at those moments. Compilers took three to five cores. Every write then takes about 25 ms,
and the last in the queue for the hottest row waits for several. Each row below is two runs of 175 s with only restarts, two lanes at a time,
without the writes that ending a run cut off.

| | Median write between restarts, ms | p99 in a build during a restart | Longest write of a restart |
| --- | --- | --- | --- |
| `7117006` | 3.7, 4.0 | 59, 58 | 45 to 191 |
| `60d2cb5` | 3.8, 4.2 | 68, 65 | 38 to 211 |
| That, with two compiler threads a node | 5.2, 5.5 | 56, 48 | 35 to 144 |

`7117006` had once played the whole lane on this machine with a median of 1.7 ms and no restart over 62 ms, so we had feared a slowdown in the code. It was
the host. Fewer compiler threads trim the peak but keep code cold for longer, and we did not take them. Nor did we put them in the idle class, where a busy
leader would never be compiled.

## In the checker

- **It never reached the bulk builder.** With 3,000 accounts every table took the path for under 5,000 rows. We noticed
  only because faults aimed at `build.ingested` were reported as missed. Hence the idle rows, and the rule that a missed
  aim is printed and not counted. Two more steps were missed until the large table had a unique index and a swap was
  abandoned on purpose.
- **It was stricter than the interface.** It allowed `40001` in an open transaction only during a fault or a swap, but the
  return of a leader ends open transactions too. For a while it allowed that error for 15 s after a fault. The excuse hid a
  real cost, and went once leaders carried open transactions over.
- **It allowed a whole class of errors.** During a fault any SQLSTATE of class `40` passed, though the docs give `40003` only after 20 s.
  It now requires that wait, and finds all 12 early ones in the same history.
- **Its seven lanes could not judge time.** Together on 32 cores they ran at a median load of 145, an ordinary write took 20 to 44 ms, and
  4,673 of 951,422 writes that met no fault took over 300 ms. With 8 cores a lane, the same code took 5 to 9 ms, and 1 write of 1,236,254 was
  over. That run left out the `peak` lane, for which 8 cores are too few: its network threads waited for a core 1.6 times as long as they ran.
- **Its `nice` did not hold.** The branch cluster was to give way to production, but a shard node run by root sets the niceness of its threads anew.
  It now runs in the idle scheduling class.
- **Two faults escaped their limits.** The loss of a leader in the middle of a large copy had a longer name, and so no limit of 1 s. And a
  restarted leader was given a fixed 10 s to lead again, which a warm-up outlasts. The fault now lasts until it leads.
- **A full disk could fail to fill.** If the node deleted a file just then, the lane ended as a breakdown. The fault now takes that room too.
- **It took a new leader for a node that is down.** The first rule on rolling restarts asked each peer's status as a node was stopped. One had taken the lead
  20 ms before, and was not `up` for that moment. The rule now counts only nodes that have not been up since their start.
- **It misdated lost connections.** An idle connection learns of its gateway's death at its next use, after the fault has
  ended. The error now dates from that connection's last answer.
- **TLS made it too slow.** With ordinary addresses in the namespaces, each command spent about 2 s of CPU, and on a busy
  machine one fault took 40 s or more. Routed loopback addresses keep the partitions and drop the handshakes. One lane keeps
  TLS.
- **It waited for failpoints most of the time.** A fault aimed at a step waits until a cycle gets there. Inspecting the last
  cycle's branches while the next merge is prepared took a fault from about 20 s to 15 s on four cores, with no check dropped.
  The two runs drew different faults.

## A lane for reverts

Enums, reverts of rewrites and `anabranch restart` had met no outside fault. A rewrite holds every older branch that has rows or edits in its table, and rebases the others,
which the cycles' model does not expect of a table that is not its own. So the new lane runs no cycles, and `everyday` stayed as it was, to be comparable with its earlier runs.

No writer can know which schema its statement will meet. So it adds one to a price and never sets it, and names the value that merges rename as `DEFAULT`.
Each row shows its edition, which gives the checker the unit and the names. A row is known by its number of birth, so that a dropped value must follow it to a new key.
After a commit in doubt the writer moves to fresh keys, which keeps the model exact without a search.

## Telling whether work resumed

Time cannot tell on a busy machine, and the builder's counter of rows counts a range again when it finds it finished. So the
checker looks at the disk: which of the files that a copy ends with were born before the crash? Two first attempts blamed the
product wrongly. Java's file key holds the device, which can change when an image is mounted again, so files are now known by inode
and birth time. And asking how many finished files survive fails when a new primary key sorts them into others, so the question
is now asked of the final files.

Since reverts and late replicas, the faults `resume after power loss at build.*` can blame the product wrongly again. In each case below the logs show that the struck
build resumed: it loaded in about a second or less, against 3 to 13 s from the start. The remedies are now in the checker.

| Flaw | Seen | Remedy |
| --- | --- | --- |
| It aims as a merge ends, and so can strike the old table that is built for a revert. It then measures the next merge's files. | 0 of 334 MB kept, twice | Aim as a merge is applied, and only if no production disk has a build's files |
| It measures once every node has recovered. Slow branch followers made that four merges later. | 0 of 666 MB | Measure as the merge ends, and time the recovery beside it |
| After a new key, the revert's table counts as work done again | 332 of 584 MB, a narrow pass | Strike a merge that keeps its keys |

Waiting until production was `settled` did not work: with a merge every 50 s it never was, in four minutes. Its builds had ended in between, which leaves
the purge of dropped values as the likely cause.

## Power loss on one machine

`kill -9` keeps the page cache, so it cannot find a missing sync. Each node therefore has an ext4 image, mounted through a
loop device. Its unsynced writes sit in the cache above the device, so a copy of the image holds what a power cut would
leave. With the log's sync removed, one such cut lost production's tables, which shows that the writes are really dropped.

## Runs on separate machines

Commit `4b7240c` ran on 7 machines with 4 shards for 330 s, at 794 writes/s a shard, through 12 merges and 9 faults: power loss, isolation
and an empty disk. 1,053,857 writes were acknowledged and 11 failed with `40001`. Every rule on data held. The longest write took 777 and
480 ms when a leader lost power, and 664 and 606 ms when one was isolated.

`NO_WRITE_BLOCKED` was broken 208 times, with writes of up to 702 ms, in the first 40 s of load on cold JVMs. That was before `0109fae`
[took the compiler out of the way](jvm-pauses-and-cold-starts.md#the-compiler).

On `00dc8ec`, with that change, the rule was still broken 79 times in 775,482 writes, by writes of up to 561 ms. They fell at 15 s (45 writes),
30 s (5) and 60 s (27) after the load began, and 2 at 335 s.

A run on `5461dff` with the collectors' logs found a cause. Its four stalls of the first 15 s came before any branch existed, and each fell inside
one of ZGC's warm-up cycles: on all shards when the gateway collected, and on a leader's shards when it did. No safepoint took over 23 ms. The heaps
started at 128 MB, and grew into memory that had never been touched. One run each, of a minute on a fresh cluster:

| Heap of production's shard nodes and the gateways | Stalls over 130 ms that held more than 4 writes | Writes over 300 ms | Longest |
| --- | --- | --- | --- |
| Grows from 128 MB | 7 | 48 | 545 ms |
| Starts at about its soft limit, touched in advance | 0 | 0 | 209 ms |
