# Twenty-nine places where the documents of 0.4.0 disagreed

An independent model-run reading of 70dcf0bd listed them. [Those of 0.2.0](documents-that-disagreed.md) were settled in the same way.

| Settled | About |
| --- | --- |
| The product was wrong, and is fixed | `status` showed a replica as up [before it could vote](bugs/status-shows-a-replica-that-cannot-vote-as-up.md). An approval [covered an unread request](bugs/approval-covers-a-request-that-was-not-read.md); the guide for pull requests now says which approvals name their diff. |
| The promise stands, and the gap is a known issue | A swap that turns slow after its vote. A request's build that holds writes up. Writes that go on throughout a merge. A costly branch that delays no other. A seed that resumes. |
| A short sentence now names the exception that the reference had | Sequences after a restore. The position of a branch of the past. A prepared transaction that holds DDL. An older snapshot after a merge. The warning for an orphan. A loss that no other node knows of. The room for idle transactions. What clocks label. DDL on production. A shard key while a dump loads. Which dumps load. `DO` blocks. |
| The manual agreed with itself, and was more exact than the first plans | What is read back. When a write gets `40001`, and a prepared statement `0A000`. A loop in a migration session. A query at a clean stop. What grows with a commit or a cluster. When a branch is rebased by itself. The errors of unknown functions and columns. Which writes block a revert. What `POST /backfills` does. |

"No value is given twice" cannot hold across a restore to an earlier moment: the values of the later rows are lost with those rows.
