# Telling the builder that writes suffer

The pacing rules here have been replaced by [one budget for a node](one-budget.md).

The builder slows down when the leader reports that commit latency is over 1.2 times its usual
value. The first meter compared the 95th percentile of 50 commits with the median of such windows.
In a rehearsal on 12 shards, the slowest shard's builder threads ran at 16% each on a node that was
half idle. We suspected that noise alone kept it backing off.

Drawing latencies from a log-normal distribution (sigma 0.8), 4,000 windows each, gave the share of
windows that raise the alarm:

| meter | no slowdown | 1.5 times slower | 2 times slower |
| --- | --- | --- | --- |
| 50 samples, against the median window | 21% | 84% | 99% |
| 200 samples read 1.5 standard errors low, against 8,192 pooled quiet samples | 0.2% | 77% | 100% |

We took the second. It reacts later, after 200 commits or 1.5 seconds. Real latencies come in bursts,
so false alarms will be more common than these independent draws say.
