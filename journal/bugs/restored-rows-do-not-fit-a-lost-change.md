# A shard's old rows did not fit a change that it had to repeat

Found by the project, while it gave [a shard that has lost a change of schema](restored-shard-has-no-way-on.md) a way on.

**How it showed.** One shard was put back from a copy. Since then, production had mended a row and merged a constraint that the row broke. With `--accept-data-loss` the shard tried that merge again, and `status` said that its rows did not fit.
No statement reached a shard that was behind, so the row could not be mended again.

**Cause.** A gateway plans by the newest schema that any shard has shown.

**Fix.** While a shard's loss is accepted, gateways serve it as a database of its own, `production_shard_N`. Such a connection plans by that shard's schema, reads only its rows, and refuses DDL and writes to other shards.
`status` names the first misfit and that database. The catalog tries the change again after a minute, as before. Nothing is logged in a new way.

| Not chosen | Against it |
| --- | --- |
| Delete the misfits | It destroys rows that the operator has not seen |
| Swap with the misfits in place, as a branch does | Production would hold rows that break its constraints, and has no place for those that cannot be converted |
| A router with one shard | Serial values and advisory locks would be taken on the wrong shard |

**Since 0.4.0** the way on is a [restore](../backups.md). That database and its script are deleted.
