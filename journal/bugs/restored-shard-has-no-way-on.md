# Production that had lost a change of schema had no way on

Found by the project, by following the manual after [the mismatch was made visible](restored-production-never-takes-ddl-again.md).

**How it showed.** The manual's two remedies both need folders that an operator may no longer have. Without them, a shard that was behind the others answered every statement with `40001` for good, so its rows could not even be copied out.
If all shards were behind, the rows could be read, but no DDL, branch or merge worked again. `--accept-data-loss` leads there too, if the surviving replica had missed a change.

**Cause.** Nothing brought a shard's schema forward, or the catalog's back.

**Fix.** Every production shard already keeps each change as it was stored, for mirrors that fall off the log. Once each shard that is behind has a node that was started with `--accept-data-loss`, the catalog has it repeat the missing changes from another shard's history,
one ordinary switch at a time, on that shard alone. So conversions and fills are the original ones, on the rows that the shard has. If every shard has lost a change, the catalog takes their schema, and one more switch frees what they kept for reverts, of which
the catalog may know nothing. The catalog moves first, so that a crash between the two shows as a shard that is behind.

It waits for the operator's word, since a shard that starts empty would otherwise soon answer as if it had no rows.

Old rows may not fit a change that is repeated, if production had mended them after the copy. [The operator then mends them again](restored-rows-do-not-fit-a-lost-change.md).

**Since 0.4.0** the way on is a [restore](../backups.md). This repair and its script are deleted.
