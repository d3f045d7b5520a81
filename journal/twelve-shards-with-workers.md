# Twelve shards, with workers and batched replication

**The question**, written before the run. One machine has no distance between nodes, no link that binds, and no host that takes a node's processor away. On 0.3.0 those made a third of the
writes during a merge at the peak take over 300 ms. Do the worker, shared builds, cheap drops and batching remove that on the same layout, and what binds next?
Twelve shards are the smallest layout with a run of 0.3.0 to compare with, and with enough machines that some are slow. The code is `a8082264`.

**The second question**, written after the first run and before the next. The peak still stalls where a build or a seed shares a machine with a leader. Is that the fetching between peers, or a worker that never rests?
One machine showed neither. The same layout runs cycles at the peak back to back, with each of the two switched on and off.
