# Faults at the peak, on many machines

## The questions

One machine cannot cut a zone off, cap a disk or lose packets without touching every other node. Runs of six and twelve full-sized shards at the peak's rate ask three things.
How long does each fault hold writes, before and after the changes? Where does a leader's time go on machines whose packets are dear? Do the changes to the copy, the alter and the merge hold on cold, slow machines?

[The cycle's figures](twelve-shards-after-the-second-changes.md) have an entry of their own.

## The faults

Each fault struck once in each run, at 730 writes a second a shard, on machines of two cores. The first run had six shards of `40c02124`. The second had twelve of `dea2f427`, on other and quicker hosts, with [the new rules for a slow leader](one-bad-machine.md).
Twice the shards mean twice the late writes for a fault that holds every connection. No gateway was inside the zone that was cut off.

| Slowest write in ms (writes over 300 ms) | 0.5.0, 48 shards | First run | Second run | Target |
| --- | --- | --- | --- | --- |
| A leader is killed | about 800 | 916 (262) | **726** (202), the last ending after 1.2 s | 600 |
| A leader is frozen | 788 | 611 (62) | **693** (224), after 1.1 s | 600 |
| Its disk is cut to 60 operations a second | 5,500 (321,000) | 1,272 (542); the lead moved after 4.4 s | Not measured: the lead had just left that machine. As a follower it cost nothing | 1,000 |
| 3% of its packets are lost | 726; the lead stayed | 1,020 (346); it moved after 17 s, for another reason | 920 (85); it moved after 3.1 s | It moves |
| A real-time process takes half of each core | seconds | 281 (0); it moved after 3.6 s | **603** (95); it moved after about 1 s | 300 |
| A zone is cut off | 4,800 (383,000), with 20 s of backlog | 1,041 (880) | 810 (2,445), the last ending after 1.2 s | 1,500, and no backlog after 5 s |
| The zone returns | 4,000 (241,000) | 261 (0) | **480** (55) | 300 |

- One write failed at each kill, and five at the second cut. The errors that were kept are `40001`, which a client repeats. All 380 million rows of the second run were right. The first run's rows were not checked.
- Of the 55 after the zone's return, 32 came 19 to 21 s later, at two handovers for slowness. The other 23 came 5 to 9 s after it, and are not traced.
- A killed leader is now replaced [without the timeout](one-bad-machine.md), which halved the wait on one machine. Here it gained far less, and that is not traced.
- **The worst event of the second run was no fault of ours.** A gateway's host took 1.3 of its two cores for a second, and 1,829 writes were late. A gateway cannot hand its clients over, so it needs room: at the peak, these had 0.7 cores idle.
