# Leads about writes and clients

Independent model-run testing of 70dcf0bd suspected these, and had no script for them. "Ran" means on three replicas of three shards, beside PostgreSQL 15. Those that became bugs are under [bugs](bugs).

| lead | what was done, and seen |
| --- | --- |
| A transaction lists 2,048 moved keys of any length outside its memory account | Right, by reading. The list now ends at 4 MB (`MoveHistoryTest`). No node was run out of memory. |
| A cursor over own writes fails after a change of leader and unrelated DDL | Ran, with a clean stop: `40001`, because the node that held its rows was gone. The manual says so of a transaction that has written on that shard. A handover without a stop was not run. |
| Each swap of its table restarts a long `DELETE`, and a swap restarts a statement whose transaction used another, changed table | Ran. A `DELETE` of 21,000 rows took 1.7 s beside 25 swaps of its table's default, and 0.3 s beside one. An `UPDATE` that waited through a merge of its transaction's other table changed each row once. Both are restarted, and a longer `DELETE` [did wait for the swaps to end](bugs/swaps-restart-a-long-delete.md). |
| A transaction that holds actions is not saved at a clean stop | Not run. It then gets `40001`, where it used to lose its cascade. |
| `ON DELETE SET DEFAULT` reads an unindexed child once for each parent | Right, by reading: children must get their values in order. The manual now says so. |
| A `WITH` that deletes a parent and inserts it again | Ran. `SET DEFAULT` gives `23503`, and `RESTRICT` passes a later child, both unlike PostgreSQL. Neither leaves an orphan. The first is [fixed](bugs/with-that-deletes-and-inserts-a-parent-is-checked-early.md). |
| `PREPARE` takes no snapshot at REPEATABLE READ | Ran: the first `EXECUTE` takes it, and saw a row that PostgreSQL did not. Not changed, since it is still one snapshot. |
| `DECLARE` runs the first row's `nextval` or `set_config` | Ran: it does. [Fixed](bugs/declare-runs-its-first-rows-calls.md). |
| A statement prepared on a table that was rolled back shows a later table's columns under the old names | Ran: it did, since such columns went by position. They now go by name too (`PreparedAcrossMergesTest.aRolledBackTablesColumnsAreNotTakenForALaterOnes`). |
| A stale view of constants gives `21000` | Ran: no longer. |
| A new enum's `typarray` does not fit an `integer` in its transaction | Ran: it did not. Fixed. |
| A branch's `INSERT` ignores its transaction's `RESTART` | Ran: it did. [Fixed](bugs/first-insert-undoes-an-identitys-lower-start.md). |
| `client_min_messages = info` is refused | Fixed. |
| PostgreSQL refuses the dump of a column `xmin`, or of a generated `array::text` | Ran: it refuses both tables, and Anabranch takes them. [Still open](bugs/postgres-refuses-a-dump-with-xmin-or-an-array-cast.md). |
| An error's description can come from a stale plan | Not run. `WaysIn` compares descriptions after errors, and passes. |
| `pg_dump` is quadratic in the number of tables; errors name no constraint or column in their fields | The first was not run. The second is a known issue. |
| Serial values wait for every shard after a cold start of shard 0 | Ran, with two shards on three nodes each, and shard 1 down. An election in shard 0 held nothing. After its cold start, a serial and a sequence gave `57P03` in 20 s, naming shard 1, and an insert with its own id passed. With shard 1 back, values went on with no repeat. That is what the manual says. |

Printed definitions were also checked by behaviour, once: 1,153 generated expressions, as views, generated columns, defaults and indexes. Anabranch printed 2,615 definitions. PostgreSQL refuses 22 generated columns as they were written. The other views and columns gave the same values in both when printed, and the indexes that both take loaded.
