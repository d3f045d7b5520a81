# The baseline

Later versions are measured against commit `f57480c`, tagged `baseline`.

```sh
./anabranch bench --shards 4 --warm-up 15 --idle 10
```

That is 10 million rows, 4 shards of 3 replicas in each cluster, and 1,000 writes/s. It ran six times on an otherwise idle
32-core AMD EPYC VM. Both clusters and the load shared its cores and its one disk.

| phase | seconds, median (range) | write p99 in ms, median (range) | slowest write in ms |
| --- | --- | --- | --- |
| idle | | 3.9 (3.4-4.5) | 14 |
| branch | 3.7 (3.6-6.1) | 12.2 (10.3-15.0) | 50 |
| alter | 11.2 (10.4-12.6) | 12.8 (8.8-19.3) | 86 |
| merge | 9.0 (7.9-9.8) | 35.6 (26.9-63.7) | 185 |
| swap | 0.21 (0.19-0.23) | 17.2 (14.5-20.2) | 23 |
| after | | 10.0 (6.2-38.9) | 105 |
| the cycle | 24.4 (22.3-28.2) | | |

In every run each row checked out, no request failed, and the swap succeeded at its first attempt, holding no write over
10 ms. The load took 18 to 25 s.

The baseline keeps the 300 ms limit and misses the p99 target of 1.25 times idle in every phase: the merge is at 9 times.
Even the alter, which runs only on the branch cluster, triples production's p99, so on one machine part of the excess is the
sharing of cores and disk.

## The first attempt

At `20dd48e`, two of six runs ended in an exception in the benchmark's own process, with no report. Only the end of the
stack traces was kept, so the cause is inferred. A stress test showed that an HdrHistogram recorder that resizes itself under
several threads can log an interval that does not decode: once in 8,000 intervals, and never with a fixed range. The range is
fixed since, and the failure has not come back. The other four runs took 25 to 34 s.
