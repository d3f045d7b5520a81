# Moving replicas

**The problem.** Members were fixed in four places: Raft's configuration, a rule that every node applied to the cluster file, the folder's label, and the greeting. A cluster could not grow, shrink or heal.

## Where the members are kept

| option | for | against |
| --- | --- | --- |
| Entries in the log, as in the Raft thesis | Well known | They must be undone with a truncated log, and carried by snapshots. Worse, our restart gate trusts no disk, and runs before any log arrives. It would ask the wrong peers |
| In the ballot, stamped with term and number, as in MongoDB's logless reconfiguration | Any message may carry them, so the gate learns them from its own probes | The leader must check for itself that the last step is with a majority, and that what was committed before it is too |

The second was built. MongoDB's leader restamps the members at each election. Ours does so only when it is asked for a change, so a failover costs no further sync.

Joint consensus would keep two of three enough during the swap. Single steps need three of four for about 100 ms. So the learner is promoted only while all that stay are sound, and a leader that is to leave hands over first.

**Stop tokens** relied on a restart always meeting the holder. With changing members it need not: the holder could be removed while cut off, and later vouch for a restored image. So a removal waits for all three that stay, and a token holds only under the members that it was left with.

## Where the layout is kept

The first idea was to let a new node work out its replicas from its file, as before. Three nodes that are added together would then find each other empty, and found a second copy of a shard. So an empty folder asks. Only the first catalog node works a layout out,
and only if the other catalog nodes and most of production have none.

Redirects from the shards would not reach a gateway all of whose known replicas have gone. So the catalog posts each layout, and every node asks one random node a second. A layout can be stale, or come from a copy of the cluster, so it only closes a replica. Deleting takes the leader's word.

**What grows with the cluster**, by estimate. At rest a node sends one question a second and answers about one, and the catalog asks each shard node every 5 s: 576 small calls a second for twice 1,440 nodes.
But a layout travels whole. For 480 shards on that many nodes it is 259 KB, measured, and takes 0.5 ms to encode or decode. So each change makes the catalog send about 750 MB, and every node sync that file, up to ten times a second while replicas move. The target that no node's work grows with the cluster is missed then.
Posting only to the nodes concerned would not do, since the others ask the catalog every 10 s. It needs differences in place of layouts before such a cluster exists.

## What the tests found

- Seed 2924 of the simulation stopped for good. Its last state suggests that a leader of two made itself the only voter, told its peer in an answer to a probe, and crashed before saving it. Restarted, it learned this from the peer, and then waited to hear from nobody. The gate now opens when no peer is left.
- The outside checker played 17 of the 24 faults at a step of a move, beside 19 merges and 54,007 acknowledged writes, and every rule of correctness held. The machine was several times oversubscribed, so stalls were not judged.
- Of four planted bugs, the random simulation stopped at three within 80 seeds. A vote that ignores the members passed all 3,000, probably because under steady writes a removed replica's log is too short to win anyway. An idle group now has a scenario of its own.
- By hand, on that machine, three production nodes were swapped for three new ones during a backup and 200 updates a second. Six replicas of 275 MB moved by snapshot in 18 s. All 9,098 updates were there, none failed, and the backup verified.
- A test that killed a staying replica and then waited for the move to end was wrong: the move rightly waited.
- The first test of the longer log proved little. In some seeds its follower was away for under 20 s, and a silent follower had always pinned the log for 30 s. Its control showed that.

## What clients see

One run: four shards of about 100 MB, 1,000 updates a second on skewed keys from ten connections, and all nodes on eight cores that other work shared (load average 40 to 67 of 32). Times are from each statement's sending.
All 218,764 updates were there, and none failed.

| | took, s | p99, ms | slowest, ms | writes over 100 ms |
| --- | --- | --- | --- | --- |
| at rest, four spells | 60 | 6 to 38 | 12 to 77 | 0 |
| 3 nodes grow to 6 | 21 | 38 | 127 | 13 of 19,026 |
| 6 shrink to 3 | 24 | 14 | 60 | 0 |
| production's nodes restart in turn, as for an upgrade | 95 | 38 | 208 | 37 of 85,530 |

So the target of 100 ms was missed twice, on a machine too busy to say why. Each change moved six replicas, two at a time, which is about 7 s for each. The first branch copied all four shards side by side in 7 s, with its cut.
So one move is about as fast as one seed, and a whole plan half as fast.

`MoveSimulationTest` runs the nodes' own code for opening and deleting replicas. Its first 18 seeds, with 211 moves and six healings of five replicas, found nothing.

## A peer that is lost during a clean restart

Three of four shards waited when one node died while another restarted cleanly, since the dead one held their tokens. Giving the token to both peers is unsound, and no exchange of messages mends that. Let B restart on A's word while C is cut off, commit with A, and then be put back to its image while A is cut off.
C sees just what it sees when A has died and B starts for the first time. It must refuse in one case and vouch in the other.

So it takes evidence that no image of the disk holds. A token in the machine's own memory, such as a tmpfs, would serve a restart of the process. It would have to replace the peer's, and so lose the reboot and the container. That was not built. [Nodes outside the group hold it instead](bugs/loss-during-a-clean-restart-stops-shards.md).
