# A locked branch is refused by its shards

**Problem.** A paused branch was no safe copy. In a drill, a developer changed a row on the administrator's paused branch, and the repair copied that value into production.

**Options.**
- *Gateways refuse.* They cache what they know of a branch and may be cut off, so the command could never say when the lock holds.
- *The lock is a schema switch.* That is atomic on all shards, but moves the schema's version and fails open transactions with `40001`, which clients retry.
- *Each shard's leader refuses.* Chosen. A commit across shards needs every vote, so a lock that has reached only some shards tears nothing.

**The race.** A leader admits commits until it has applied the lock, and those are logged after it. So the shard logs the lock twice, and then waits for prepared and
draining commits. After that no row changes. Refusing at apply would have needed a new outcome of a logged commit, on every path.

The catalog refuses commands from the moment of the request. Those that were queued before run first.

A merge is refused too, since it ends by changing its branch. A drop is not: only those who may unlock may drop.

## What a second reader found

Two changes are no commits, and so passed the lock.

- `setval` moved a locked branch's counter to the end of its type. A counter never goes back, so it gave no value after the unlock either. Leases are now refused like writes.
- `record-migrations` of another branch added a row to a locked branch's Flyway history. That now waits for the unlock.

These were refused as they should be: `COPY`, upserts, writes in `WITH`, `UPDATE ... FROM`, cascades, a migration's `UPDATE`, comments, types, and the commits of DDL and of 200,000 rows that began before the lock.
