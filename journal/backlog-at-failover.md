# A new leader's backlog

## The problem

[At full size](full-size-with-workers.md#a-silent-leader) and 730 writes a second on each shard, two leaders died without closing their connections. Each had a successor after 0.43 s, yet writes waited for up to 1.4 s. The target is 0.4 to 0.5 s.

## The wrong guess

We guessed that gateways had waited for the old leader until its machine reset their connections. That run's logs refute it: the connections that carry statements were reset after 1.6 s, and the first held writes were answered after 0.5 s.
A router keeps a question waiting at each follower, and needed no change.

| From the logs of slow writes of all 24 load machines | Shard 0 | Shard 1 |
| --- | --- | --- |
| Writes in flight, 60 to 70 ms after the election | 333 | 357 |
| Writes answered in each 100 ms from then on | 3, 4, 2, 114, 138, 162 | 4, 1, 7, 59, 261, 123 |
| Of those sent in the outage, the slowest insert, update and transfer, ms | 967, 1,191, 1,354 | 941, 987, 1,238 |
| The new leader's first report of a slow write | 258 ms, 250 of them "for other requests" | 215 ms, and 192 |
| From the election until the backlog was gone, s | 3.6 | 1.6 |

So the time went in the new leader's queue, in two ways.

- **It answered almost nothing for 350 ms.** A busy loop takes new work 32 at a time, [so that answers do not come in waves](admission.md#what-the-simulation-found). It knew new work by its stake, which says whether it may be refused. A resent write never may, so it passed that line.
  The loop then started all the held writes before it applied one, and the next steps of transactions waited behind them, with their locks.
- **It had little room to catch up.** It then did about 1,100 writes a second on shard 1. On shard 0, whose host took 23%, it barely kept up for two seconds. A transfer meets that queue at each of its steps.

## Options

| Option | Verdict |
| --- | --- |
| **Resent lone writes wait in the line for new work** | Chosen. Only the order on the loop changes: nothing more is resent or refused |
| Gateways also take turns in that line, since each resends in one burst, oldest first | Built, and kept in the history as `WaitingLine`. It gained nothing with two or four gateways, and was not tried with 24 |
| Resent reads wait there too | Not built then, as a query does not say that it is resent. [Built later](bugs/failovers-excuse-an-overload-for-good.md#resent-reads-hid-the-overload) for plain reads |

In the simulation, `BusyFailoverSimulationTest` pauses a leader under 1,000 inserts a second from two gateways. A task of the loop costs 0.4 ms.

| Seeds 0 to 7 | Slowest write less the outage, ms |
| --- | --- |
| Before | 104, 88, 96, 111, 111, 113, 97, 92 |
| One line | 24, 18, 18, 17, 18, 19, 19, 18 |
| With turns | 19, 18, 18, 17, 18, 19, 23, 17 |

On real nodes, two shards of three replicas and four gateways shared four cores of a busy machine. pgbench sent 600 writes a second on skewed keys, 5% of them transfers, timed from when they were due. Shard 0's leader got `SIGSTOP` for 2 s in every 7.
One trial build held all three variants, which took turns. **To stand in for a slow machine, it slept 0.6 ms in each request.**

| Six faults each, ms | Election | Slowest lone write | That less the election, median | Slowest transfer | Writes over 500 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 334, 393, 378, 348, 378, 395 | 560, 697, 542, 536, 577, 673 | 213 | 529, 708, 635, 668, 638, 729 | 15, 41, 15, 13, 27, 41 |
| One line | 339, 380, 347, 435, 345, 437 | 455, 576, 613, 567, 471, 555 | 129 | 450, 691, 651, 574, 567, 635 | 0, 13, 11, 26, 3, 22 |
| With turns | 376, 402, 430, 348, 324, 395 | 495, 635, 565, 628, 461, 623 | 183 | 631, 763, 671, 657, 547, 688 | 1, 32, 31, 11, 2, 13 |

The ranges overlap. The first and last faults with turns took both shards' leader. The table's sum grew by exactly the acknowledged updates.

## Runs that said less

- With no sleep, one gateway and the old code, the slowest lone write took 481 ms at 620 writes a second, and 553 at 1,460. Just before, on nodes that had not finished their warm-up, it took 779 ms and 5.6 s; the second load was 4 s behind before the fault.
- At 1,460 a second and 0.5 ms of sleep, all 18 runs were over 4 s behind before the fault.
- At 1,200 a second and 0.4 ms, the wave was plain: the old code answered 260 to 300 writes within 50 ms, about 350 ms after the election. In the first two rounds the slowest lone write took 1,051 and 910 ms before, 708 and 965 with one line, and 1,231 and 1,567 with turns.
  From the seventh fault on the load never caught up, and waits reached 34 s. Nothing was refused, since faults came more often than the 10 s for which a new leader refuses nothing. The sum was right.

## What a tester found

A model-run tester that did not write the change found no fault in it. One shard of three replicas served 240 connections through two gateways, on four cores of a busy machine. One in eight had a `statement_timeout` of 500 ms.
A trial build logged each resent write as it left the line. The leader was paused or killed eight times, and in four of those its successor was too, as soon as it logged one.

| | |
| --- | --- |
| Resent writes that went through the line | 1,700, of which 296 after their leader's term had ended |
| Acknowledged lone writes | 115,061. The tables' sums and counts matched exactly |
| Inserts of a key that exists | 16,373, all `23505` |
| Other errors of lone writes | Five `57014`, and none of class 53 or `40003` |
| Transfers on the same hot rows | 4,027 committed, 15 got `40001`, and 10 `57014` |
| Waits | 306 calls took over 1 s, and none 2 s |

It also ran the fault suite once, on eight cores that it shared with a simulation:

```sh
scripts/faults F plain --seed 4502 --minutes 3 --ignore-stalls --only '(kill|pause|isolate) (production|branch|control) leader'
```

Every judged rule held over 12 faults and 13,751 acknowledged writes. The five faults of a production leader held a write for 397 to 649 ms. Stalls were not judged: nine went over their limit with no fault in production, the longest write taking 611 ms.

## What is left

The change removes the wave, and adds no capacity. A leader with little to spare still needs long for half a second of writes, so **we expect the target to be missed at the peak on such machines**. It has not run there.
