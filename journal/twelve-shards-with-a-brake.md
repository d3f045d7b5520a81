# Twelve shards, with a brake

**The question**, written before the run. The [last run](twelve-shards-with-workers.md) collapsed at the peak, on hosts whose two cores are not two whole cores. One machine can only plant that.
Since then, background work brakes while commits queue, the lead avoids starved machines, replicas no longer fetch from each other, and files are read back as they are written.
Is any write still over 300 ms at the peak on real machines, and what does the brake cost the cycle? The layout is the same as last time, so that the two compare. The code is `09c198ae`.

Two cycles ran at 8,750 writes a second, of which the second undid the change. Each followed an idle minute. All 381,495,560 rows were right, and no request failed.

| | last run | first | second |
| --- | --- | --- | --- |
| branch + alter + merge, s | 44 + 33 + 49 | 39 + 30 + 32 | 45 + 39 + 42 |
| settled, from the start, s | 232 | 202 | 258 |
| idle p99, ms | 45 | 51 | 59 |
| p99 in those phases, against idle | | 1.05, 1.22, 1.05 | 1.03, 0.82, 0.92 |
| writes over 300 ms: in the idle minute | | 361 | 0 |
| from the branch to the swap | 155,495 | 0 | 48 |
| after the swap | 77 | 4,775 | 42 |

So the collapse did not come, and the brake cost no time that shows. That is no proof of a cure, since the old code did not collapse on some hosts either.

The 4,775 came in the two seconds after the cluster's first swap, and took up to 1.3 s. The compilers of all six gateways woke then, for 0.1 to 0.35 of a core.
Two thirds of the slow writes went through the one gateway whose machine, shared with the load and a catalog node, had no such room. One leader was slow too, and handed over two seconds later.
The second swap had none, so a first swap presumably takes paths that the gateways' compiled code had left out.

**The second question**, written before the next run. Since then seeds come table by table, and shards' compilers speculate as the gateways' do, which could bring that same stall to leaders.
One machine with spare cores shows neither cost. Is the first cycle at the peak any worse at `9b0079db`, and how soon does a branch first answer?

One cycle ran, on other hosts, after 150 s of warm-up. All 381,230,470 rows were right, and no request failed.

| phase | seconds | write p99, ms | against idle | slowest, ms | over 300 ms |
| --- | --- | --- | --- | --- | --- |
| idle | 60 | 39 | | 176 | 0 |
| branch | 44 | 42 | 1.07 | 163 | 0 |
| alter | 33 | 44 | 1.12 | 172 | 0 |
| merge | 47 | 55 | 1.41 | 246 | 0 |
| swap | 1 | 183 | 4.7 | 449 | 5 |
| just after | 11 | 142 | 3.6 | 553 | 47 |
| until settled | 95 | 55 | 1.40 | 251 | 0 |

The cycle took 125 s against a goal of 120, and settled in 230. A small table answered after 8.2 s, against 5.
What remains over 300 ms lies at the first swap, and at a change of leader seven seconds later. The merge spent its last 15 s on the final 3% of the rows.
One run on other hosts cannot say whether speculation or the new seeds cost anything here. On 8 full cores, [builds](worker.md) got much slower between these two commits, which is not traced.
