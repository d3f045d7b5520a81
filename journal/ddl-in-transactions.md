# DDL in a transaction, and Flyway's history

## The problem

Migration tools wrap each migration in a transaction. Here a schema change is a switch that the catalog drives across all shards, and a
commit of rows is a separate protocol. No step makes the two atomic together.

## Options

| option | result |
| --- | --- |
| Commit each DDL statement at once, as MySQL does | Not built: `ROLLBACK` would silently leave half a migration |
| Give the transaction a private schema on the shards | Not built: a second kind of branch, with its own rewrites, for the length of a transaction |
| Collect the DDL, apply it as one switch at `COMMIT`, and refuse any use of a table after it | Built first |
| The same, but allow inserts into tables that the transaction creates | Chosen |

Refusing to mix costs little in principle. A merge carries no rows, so an `UPDATE` in a migration on a branch would give a false sense
that production had been filled.

## The wrong guess

A trace of `flyway migrate` on an empty database showed only DDL in the transaction that creates the history table, so the third
option looked enough. It did need a table to exist without a primary key until the end of the transaction, since Flyway adds the key
with a second statement. But a team that adopts Anabranch has tables already and starts with `flyway baseline`, which also inserts
a row in that transaction. The test with the real Flyway failed there.

We could have created the table early and dropped it on rollback, but a drop can destroy what another session wrote meanwhile. Instead
such inserts wait. At `COMMIT` the gateway computes their rows and checks every constraint by itself, which it can because the table has
no other rows. Then it applies the DDL and writes them. Bad data leaves nothing behind. A crash between the two steps leaves an empty
table, and the client is told that the outcome is unknown.

At first any error in the second step did that, even a change of one shard's leader or a statement timeout. Now the gateway repeats the
inserts when it knows that they were lost, and ignores cancels once the DDL stands. That leaves the gateway's own death and a shard
without a majority.

## Rows ride the switch

A gateway killed during `BEGIN; CREATE TABLE ...; INSERT ...; COMMIT` left the table without its rows 13 times of 16, so that gap was no rarity.
We had thought that closing it needed the rows inside the switch's own log entry. It does not: once the switch is built, the transaction prepares on its shards like any
participant, and its decider is the switch. It commits where the shard swaps, and aborts if the switch ends in any other way. Preparing only after the build keeps a long
rewrite from holding locks. The same lets a migration write its history table before and after its DDL.

A large transaction puts off arming while it is prepared, so it would wait for itself. It is refused with `54000`.

Direct DDL on production had a race of the same kind. It looked for rows and then swapped, and in 9 of 60 races an `INSERT` and a `DROP TABLE` were both acknowledged.
Now any row in such a table is a misfit, which an armed shard already knows how to keep out.

## The history table

It is rows, so a merge leaves production's copy without the new migrations, and the next branch would run them again. Carrying the rows
of one special table would break the promise that a branch's writes never reach production. Flyway can already record migrations without
running them (`skipExecutingMigrations`), so that is the documented last step, and the test checks that the next branch finds nothing to do.
