# Elections in the catalog put healing off for good

Found by [the final check](../final-check-of-the-promises.md#healing-did-not-start), which was model-run.

## How it showed

A killed node's replicas were not rebuilt in 14 minutes. The catalog had held an election after 8.5.

## Cause

Each leader counted the ten minutes in its own memory.

## Fix

The leader logs the length of each silence at every look, 5 s apart, until it reaches the limit. That is at most 120 small entries for a lost node, and none while all answer. `Silences` has the rules:

- Only the time between two looks of one leader counts, and at most 10 s of it. No instant passes between machines, and a change of leader loses about 10 s.
- An answer clears the count, and a new leader must miss the node twice itself before it rebuilds.
- The count stands still while no node of that cluster answers. It never exceeds the longest uptime of those that do, which each now reports. Without that, a count from before a stop of the cluster would give up the node that starts last.

| Other option, not built | Why not |
| --- | --- |
| Log when the silence began | The next leader's clock may differ, and a stop would count as silence |
| Every replica of the catalog watches by itself | It needs no log, but leaders that crash in turn still forget |
| Clear the count when too many nodes are silent | One missed look on overloaded cores would start it again |

An answer is forgotten if its leader is deposed before it logs that, and the node is silent again at the next leader's first look. Leaders that last under 10 s count nothing.

## Tests

`HealingSimulationTest` kills the leader every 25 s under a limit of 40, and breaks a silence by an answer and by a stop of every node. `SilencesTest` has the single rules.

A model-run tester that did not write the fix then ran these in a row, once. It used four real production nodes, two shards, no load, and a limit of 45 s.

| What happened to one node | Rebuilt |
| --- | --- |
| Paused for 35 s and back for 10. Then killed with the catalog's leader, and left for 40 s | No |
| Every other node was killed too. Production and the catalog were started, and it 43 s after them | No |
| Killed for good, and the catalog's leader about every 25 s | Begun within 65 s, across two elections. Production then took writes without a second node |
