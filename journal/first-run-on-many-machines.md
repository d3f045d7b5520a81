# What 64 machines showed

The figures are in [docs/scale.md](../docs/scale.md). Everything before this run had shared one machine.

## Found

- **A node stopped during a seed**, already in the rehearsal of the scripts on loopback. The copier discarded staged trees from
  its own thread, which ended the batch that the shard's loop had open. It now asks the loop.
- **Loading was bound by one thread.** A shard took 55,000 rows a second, and 21 of 40 stack samples of its leader's loop were
  lookups of keys that did not exist. The first guess was that the Java binding throws an exception for a missing key. That was
  wrong: a miss costs 0.7 µs. Compactions ran in the idle scheduling class, so the likelier cause is that files piled up in
  level 0 and each miss paid for all of them. Compactions now run at normal priority, and a sorted load checks each gap with
  one seek.
- **The merge waited for its slowest shard.** Most shards had copied their rows after 170 s and the last after 250 s, and then
  95 s passed at 100%. A sampled builder ran at a third of a core on a half-idle node. See
  [quiet-builds.md](quiet-builds.md) and [write-pressure.md](write-pressure.md) for the controller's bias.
- **The worst p99 came after the swap**, not during the build, and reads suffered as much as writes. Deleting the old table
  took just those ten seconds. Deletion is slower since.

None of these fixes has been measured on many machines.

## The copy

Each branch replica copies the seed from the one before it, file by file, so production sends it once. With 60 MB/s between
machines, three replicas reading 1.58 GB from one source would need 79 s at best. The chain took 41 s for the whole command.

## A fault run that proved nothing

A first run of the checker under real power loss ended with half of production down. The product was not at fault: the script
that restarts nodes looked for the old process id, found a killed process that was not reaped yet, and started nothing. It now
looks at the command line.

## Why not 48 shards

Clusters of 244, 208 and 108 machines were asked for, and none could be had.
