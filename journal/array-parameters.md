# Array parameters without an array type

Clients of node-postgres and JDBC write `WHERE id = ANY($1)` where others write `IN (...)`. Anabranch has no array type, and the
query is only useful if it goes to the right shards and keys.

| option | for | against |
| --- | --- | --- |
| An array type in the model | General | Touches the row format, the evaluator, the wire and the planner, for one construct |
| Rewrite the statement with the values at each `Bind` | Small | Plans at every execution, on the gateway and on each shard |
| Plan for a number of slots, and fill them from the array | Shards and the planner see an ordinary list | A plan for each size |

Only the third was built, and none was timed. A statement keeps one plan, whose slots double as longer arrays arrive, up to 256.
Spare slots repeat the last element, which changes neither `ANY` nor `ALL`. Longer arrays are planned each time.

An empty array cannot be a list. Planning it as `FALSE` would lose the key and scan every shard, so its slots hold NULL and one
more slot says that it is empty: `NOT empty AND id IN (NULL)` is false, and reads no key.

`StatementsMatchPostgresTest` compares 600 random queries with PostgreSQL, with arrays that are NULL, empty or hold NULLs.
