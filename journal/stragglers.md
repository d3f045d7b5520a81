# The branch cluster's slow machines

## The problem

[At full size](full-size-after-the-first-changes.md) each branch machine has two cores, leads one shard and follows two. Hosts took 0.8 cores from three of the 48. Those three ended the branch phase, at 61 to 65 s against 41 for the next, and were among the last in the alter.
That run's logs and samples, and those of a later run of six shards, gave the rest.

| Seen | Where |
| --- | --- |
| An awaited index took 15 to 19 processor-seconds, at 1.1 to 1.3 cores. The 0.7 in that run's table was a mean over the statements and over machines that had finished | Every healthy machine |
| The feed of three shards takes 0.3 cores, and the node's compiler 0.12. Only 0.1 was idle, so the build already used both cores | The same |
| A fill that was put off still took in 6 MB/s, and its lender sent up to 24. That cost about 0.18 cores, half of them in the kernel and the tunnel | The same |
| Both followers of a shard took the same early snapshot, and each then built everything. One's turn had been timed from the seed's start | Two of six shards |
| A slow machine built its two followers' tables for 170 s, after every other machine had finished | Six shards |

## What changed

| Change | Why this way |
| --- | --- |
| A fill that is put off gets 0.0015 of a processor for each shard, in place of 0.02 | A full stop would need new signs of life for turns, leases and stalled sources. With less for each shard, those time out |
| DDL on a branch puts fills off | Its rounds each wait for the slowest of all machines, which fills had kept full |
| A follower's turn begins when its leader has copied | The second then gets what the leader has built meanwhile |
| **A follower copies the seed beside a leader that is far behind** | See below |
| A follower whose build crawls takes a snapshot | Receiving a table now costs about half of building it. With the leader's part that saves nothing in all, so it is only for a machine that would be the last |

## Overtaking

| Option | For and against |
| --- | --- |
| Move the lead before the copy | A host's share shows only under load |
| Move it as soon as the copy is slow | The other machine then has two copies at once, which is no quicker than one at half speed. And nothing says yet whether the lender is the slow one |
| Every idle follower copies from production | It needs no estimates. But production would lend most tables twice, and one shard's three replicas would all compete |
| **Only a node that has finished its own copy, and only if the leader has two thirds of that time left** | Taken. The pace is measured on that node, in this seed. It needs no message and no rule of placement: the lead already goes to whichever replica is ahead |

It gives up after 4 s if it has had no more bytes than the leader, since the lender is then what is slow. It uses only the first checkpoint, so it has no seam.

**It bounds the tail, and cannot remove it.** A shard cannot be split, so it either stays on half a machine or shares a whole one, and both take twice the usual time. A copy gains because the second runs compiled code.
An alter after it gains nothing at exactly half speed, since one machine then builds two indexes. The gain is for machines that are slower than that, which had no bound.

A wrong guess: the first version believed any peer's estimate. On real processes a leader lost an election, and its successor's first second looked so slow that the third replica copied too. A copy is now judged after half of the node's own time.

Another: both followers of one shard began 110 ms apart, and shared the lender. The later in turn now gives way.

## A statement's rounds

At full size the three statements took 1.6, 1.1 and 1.0 s, of which 3.5 s came before the index began. A statement made six rounds over all shards, one commit on the deciding shard and four in the catalog. The catalog now logs each step.
With three branch nodes of one core, a statement takes 0.25 to 0.4 s, and 1.7 to 2.2 when one of them has a quarter of its core. So each round waits for the slowest machine, most of all to begin and to swap, where every replica plans its trees.

| Option | Verdict |
| --- | --- |
| Read each shard's mark as soon as it has swapped | Taken. It leaves five rounds. Not timed |
| Let the shards note each other's marks after the answer | Not built. It saves one more, but a crash of the catalog would lose them |
| Begin without asking whether a shard is of another history | Not built. That round is the cheapest, at 6 to 32 ms here |
| Rehearse a migration on an idle branch node ("Rehearse a migration on an idle branch node") | **Taken out.** With one node at half a core, the three statements' rounds took 697, 888 and 621 ms without it, and 835, 986 and 566 with it, in turn |

**A narrowing and a new index still make two passes,** of 6 and 10.5 s on one machine at full size. The `ALTER` must say whether every row fits before the next statement has named the index.
In one transaction they could share a pass, if the commit waited for the index. That was not built.

## Measured

No other change here was timed by itself three times. `scripts/three-machines` made these single runs, and checked every row after each.

| Run | Seen |
| --- | --- |
| 7 million rows a shard on a quiet machine, one node with 40% of its core | The other two had their seeds after 1.6 and 1.9 s. A follower overtook, got the lead, and was whole after 4.4 s. The runs without overtaking ran out of time and left no figure |
| 1.8 million rows a shard on a full machine, one node with 20%, before slow followers took snapshots | That node built three tables in 61 to 112 s each. The cycle was settled 110 s after the swap |
| The same with 35%, afterwards | It took a snapshot in 2.9 s in place of a build, where its own build of that size had taken 24. Settled came 17 s after the swap |

`OvertakingSimulationTest` has a machine that takes ten times as long for a file, and fails without overtaking. Filling from the leader was not timed against filling from production.

## On twelve shards

One run of `dea2f427`, with shards of the full size, up to just after the swap. It has that day's quicker copy and builder too, and still had the rehearsed migration.

- The three statements took 0.49, 0.21 and 0.34 s in the catalog. There were a quarter as many shards to wait for as before.
- A fill that was put off took in 1.6 MB/s, and the awaited build had 1.26 cores. The indexes took 8 to 19 s, and the last began 1.3 s after the last seed.
- **Overtaking won nothing.** It began on two shards, and gave up on both. One leader had lost 0.9 cores to its host, and was whole after 25 s against 10 to 15. It still took in 100 MB/s from two lenders, where its follower got 80 from the one that they shared.
  With two lenders of its own the follower would have gained about 2 s. So it is kept only as the bound for machines that are far slower than half, and a try costs production about 300 MB.
