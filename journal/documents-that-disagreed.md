# Twenty places where the documents of 0.2.0 disagreed

An independent reading listed them. Where the product could be brought to the stronger promise it was; where not, the gap is a known issue. The rest were sentences that said too much or too little of a behaviour that is right.

| About | Settled |
| --- | --- |
| The schema after `merge apply`, in an older `REPEATABLE READ` snapshot | A snapshot that changed its schema would give wrong values. clients.md names the exception. |
| `40001` from a merge, outside a transaction | [Fixed](bugs/lone-copy-fails-at-a-change-of-key.md) for `COPY`. The other case needs a node to fail. |
| A prepared statement's errors | One that names a dropped column cannot keep working. The `0A000` is the one on which drivers prepare again. |
| A merge waits for no transaction | For no open one. Commits under way must end, and that wait [now has a bound](bugs/recurring-large-commits-starve-a-swap.md). |
| No error from a failover or restart | Fixed for `COPY` in. [Fixed later](bugs/streaming-query-fails-when-its-node-crashes.md) for a query that streams. |
| The size of an idle transaction that survives | [Fixed](bugs/idle-transaction-of-many-rows-is-lost-with-its-leader.md) |
| `0A000` for all that is unsupported | An unknown name gets PostgreSQL's error, since a typing mistake looks the same. |
| `COMMENT ON` in production, and unique indexes without the shard key | sql.md is right: it allows more, and harms no row. |
| Whether every misfit stops a merge | Only those that the merged schema refuses. The alert's text said more. |
| When a bystander is rebased | branches.md is right: each further reason to hold protects own rows. |
| Who may swap, and who may approve | access-control.md is right, in both places. |
| A developer never writes production | A revert, which whoever may apply may run, can fill values that have no way back. The page says so. |
| The size of a `COPY`, and its error on a branch | Two limits with two errors. Both pages give them. |
| A replica with a bad block | It gives nothing up until a peer offers its data. |
| What a widening is | Two sets: one merges cleanly, and a part of it changes no byte. The link says which. |
| Writes that block a revert | A value equal to the constant default loses nothing. |
| The command line uses only the API | The exceptions are named. |
| Failpoints in a release | The file that allows them is named. |
| The limits of promises 2 and 7 | Those of 7 are what replication can do. The misses of 2 are known issues. |
