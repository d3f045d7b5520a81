# Empty machines found a shard anew

A lead from the project's own records. It gives no wrong answer.

If all replicas of a shard start on empty disks, they cannot tell that from a new cluster, and found the shard again. We feared that queries would then leave its rows out. They
do not: the new shard's schema is at version 0, so every statement that needs it fails, with `40001`. What was wrong is that `status` said all was up. It now says that
[production is older than the catalog](restored-production-never-takes-ddl-again.md). The script shows both.

The error's words, of a concurrent change of schema, still do not name the cause. If every shard is emptied, the tables just do not exist.
