# Leads about merges and access

What independent testing of 70dcf0bd suspected, and what came of it. Merges ran beside PostgreSQL 15, on three replicas unless a line says one.

| lead | what was seen |
| --- | --- |
| A diff leaves out that a default moves to a new sequence of the old name | It shows both `DROP DEFAULT` and `SET DEFAULT`. |
| A request passes after a row is moved and filled, by `ON CONFLICT` or two updates | Both are refused. |
| `24:00` blocks the revert of `time` to `interval` | The revert gave the rows back. |
| A migration ignores `NULLS NOT DISTINCT` | The update gets `0A000`. |
| `Footprint` holds no schemas or columns of views | Seen, and [fixed](bugs/ddl-on-a-schema-refuses-a-ready-merge.md). A view that would close a circle got `55006`. |
| `MigrationWatch` passes what it does not list | Seen for a schema, and [fixed](bugs/dropped-schema-passes-the-watches.md). A type or domain in use cannot be dropped. |
| `NewConstraints` passes what it does not list | A new check, domain check, `NOT NULL` and index expression each conflicted with an update of their column. |
| A revert is not checked again after other DDL | `RevertDriver.recheck` does that by now. Only read. |
| A revert's kept trees run unbounded in commits | After merges from `jsonb` and `numeric`, 200 rows full of `1e131071` took at most 0.11 s on one replica. After dropping a costly check, generated column or index, 60 rows that are costly for it took 0.04 s. Such trees [are not kept](bugs/dropped-check-hangs-production-across-restarts.md). |
| `Replay` gives an unpinned mapping over a generated `time` | Three such pairs were conflicts, and the branch refused the fourth's DDL. `RandomFillsTest` has a key that was a `time`. |
| `Effects` leaves out a column's domain | `EveryComponentTest` shows that it is listed. Giving an approved column a domain voided the approval. |
| After two merges, a row's two images pass the largest message | A row of 70 MB was updated and deleted on one replica of 7GB, and an older branch followed. With 3GB the update got `53200`. |
| A merge that is tried again after "too costly" hangs | It took 15 to 20 s, in `building`, where one evaluation of the row took 12. The build must compute the rows that refused it. The run of 85 s was not repeated. |
| Merges over large values are refused as too costly | Under `text` to `jsonb`, a commit of three documents of 6 MB left the merge `ready`, on one replica. [The count is lower than the time](bugs/pending-merge-holds-a-commit-within-its-bound.md) for JSON. |
| A diff fails after equal updates around a swap of names, or names a dropped column | Both were right, and so were their merges. |
| `record-migrations` fails on a locked branch | Seen: it recorded, and then could not remove the branch's doubles. It now leaves them. `BranchLockTest` has it. |
| It fails on a name with `"` | Seen, and mended. The same test has it. |
| `setval` passes on a locked branch | It gives `25006`. |
| Deeply nested TOML gives a stack trace | Seen. It is now a mistake of the file, in `ClusterFileTest`. |
| Stopping a session leaves no audit entry if its gateway answers late | It now leaves one that says so, seen with a paused gateway. No test holds that. |
| A branch cluster that is put back forgets a lock | Seen, and [fixed](bugs/put-back-branch-cluster-forgets-a-lock.md). |
| `"paused": 1` is taken for true | Seen, and left, since scripts may send it. |
| After 2,001 DDL statements, a repeated `Idempotency-Key` gets 404 | Not run. By the code the repeat changes nothing, and only its operation is forgotten. |
| The guard of stacked branches mixes different histories | Seen, and [fixed](bugs/migrations-of-two-histories-are-taken-for-one.md). One replica, as for the next three. |
| A content type stays doubled if its permission was granted | Seen, and [fixed](bugs/granted-permission-keeps-a-doubled-content-type.md). |
| Django's drop and re-creation of a foreign key gets `0A000` | Seen, and [fixed](bugs/django-cannot-alter-a-foreign-key-twice.md). |
| A revert makes `record-migrations` refuse unrelated branches | Seen for a merge that changed no table, and [fixed](bugs/revert-of-a-view-refuses-every-older-recording.md). |
