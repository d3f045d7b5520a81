# What 64 machines showed

Everything before this run had shared one machine. It had 12 shards, 375 million rows, 3,750 writes/s and 25 branches, at `a007f60`, with
a two-core machine for each production replica. No row was wrong. [The full size](forty-eight-shards.md) came later.

| Phase | Seconds | Write p99, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Idle | 15 | 20.5 | 129 |
| First branch | 41 | 20.0 | 69 |
| Alter | 101 | 19.3 | 369 |
| Merge | 344 | 25.6 | 508 |
| Swap | 0.55 | 50.2 | 95 |
| The 10 s after | 10.6 | 69.1 | 229 |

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

## The copy

Each branch replica copies the seed from the one before it, file by file, so production sends it once. With 60 MB/s between
machines, three replicas reading 1.58 GB from one source would need 79 s at best. The chain took 41 s for the whole command.

## A fault run that proved nothing

A first run of the checker under real power loss ended with half of production down. The product was not at fault: the script
that restarts nodes looked for the old process id, found a killed process that was not reaped yet, and started nothing. It now
looks at the command line.
