# Leads about queries

What independent testing of 70dcf0bd suspected, and what came of it. Each was run beside PostgreSQL 15.

| lead | what was seen |
| --- | --- |
| A locking `IN` under `LATERAL`, or a locking `LATERAL` item after a join, locks too many rows | The same rows were locked, in one query of each shape. |
| A locking subquery of an untaken branch runs | [Fixed](bugs/subquery-in-an-untaken-branch-takes-effect.md). One that a condition always compares with still runs when no row is found, as in 0.4.0. |
| A recursion reads a kept join again | [Fixed](bugs/recursion-reads-a-table-in-each-round.md). |
| `ViewLiterals.typeAt` swallows errors, and may leave a literal unfixed | Not shown. 40 views had times and values of an enum in groups, windows, unions, lists and arrays. After a rename, and in another zone, the 37 that both accept gave the same rows. |
| `SET` is computed in the written order | [Fixed](bugs/returning-shows-the-last-rows-currval.md). |
| A cast of a constant fails in an untaken branch | [Fixed](bugs/cast-in-an-untaken-branch-fails.md). |
