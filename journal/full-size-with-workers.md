# Release 0.4.0 at full size

## The question

Twelve shards did not predict 48 [last time](full-size.md): 120 s became 292, since every phase waited for its slowest machine. Since then builds have moved to workers, seeds go table by table, and a brake paces background work.
On twelve shards the cycle now takes 101 to 125 s. How long does the slowest of 48 take? Do 48 shards carry 35,000 writes a second, which they did not? Does a backup of 150 GB go on beside a cycle and faults, and is a lost machine rebuilt meanwhile?
Only the brief's own size can answer, so this is one run of it.
