# What a node's memory left out

Nodes with `memory = 512MB` were killed in a control group of 600 MB. Under `scripts/bulk-work` with a merge, one reached 663 MB resident. Native memory tracking,
`malloc_info` and the process's maps, read at about 600 MB, gave:

| | MB | had a share |
| --- | --- | --- |
| Java heap | 179, of at most 230 | yes |
| RocksDB's cache and write buffers | about 150 | yes |
| the JVM: classes, code, stacks, libraries and its own allocations | about 145 | only the 128 left over |
| free gaps in malloc's arenas | 80 to 147, and rising | no |

We had suspected write buffers that wait for a flush, but malloc's bytes in use stayed near 170 MB throughout. Each of its four arenas keeps the most that it ever held, and the cache's blocks move between them.

| arenas | peak resident after a `COPY` and an `UPDATE` of 2 million rows, MB | their seconds |
| --- | --- | --- |
| 2 | 575 | 66, 47 |
| **1** | 522 | 67, 51 |

That is one run each, side by side on a busy machine. Trimming the arenas on a timer was not tried: it holds their locks while it frees pages, and bounds no peak.

A node now has one arena, and sets 160 MB aside before it divides the rest. Shard nodes and gateways therefore need at least 512MB. The same bulk run was then at 487 MB after its `COPY`, where it had been at 572.
It was stopped before its `UPDATE` ended, and nodes of 1GB were not measured again with a merge. Nor was one arena timed on a node with many busy shards, whose threads now share its lock.
