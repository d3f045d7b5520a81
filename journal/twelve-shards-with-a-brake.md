# Twelve shards, with a brake

**The question**, written before the run. The [last run](twelve-shards-with-workers.md) collapsed at the peak, on hosts whose two cores are not two whole cores. One machine can only plant that.
Since then, background work brakes while commits queue, the lead avoids starved machines, replicas no longer fetch from each other, and files are read back as they are written.
Is any write still over 300 ms at the peak on real machines, and what does the brake cost the cycle? The layout is the same as last time, so that the two compare. The code is `09c198ae`.
