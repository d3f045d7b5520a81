# Catalog queries are planned, not recognized

## The problem

Tools learn a schema by querying `pg_catalog`. We logged what psql 15, pgJDBC 42.7 and Flyway 13 send to a real PostgreSQL for a
migration, the common metadata calls and `\d`. It came to about 55 distinct statements. They use joins of up to nine tables, correlated
subqueries, `UNION`, `row_number()`, a set-returning function in the select list, arrays and `regclass`. The product itself promises
`SELECT` on one table.

## Options

None of the first three was built.

| option | why not |
| --- | --- |
| Match the text of each query | The text changes with the tool's version and its arguments, and a user's own query of `information_schema` matches nothing |
| Embed another SQL engine for the catalogs | It would have to read PostgreSQL's dialect, and its functions would differ from ours |
| Interpret the syntax tree, with dynamic types | A second evaluator. Describe needs types before any row exists |
| Plan them with the ordinary binder and evaluator | chosen |

## The choice

The evaluator knows stored columns and numbered parameters. The gateway gives it a live list of parameters, and numbers everything
else after the client's own: a column of a row on the gateway is a register in that list, and a subquery or a function such as
`current_user` is an entry that is computed when it is read. A join is then a nested loop that loads registers. Neither the evaluator
nor the shards know of any of this. Before an expression goes to a shard, the entries that it reads are evaluated and sent as plain parameters.

The same mechanism gave user queries `generate_series`, `VALUES`, `WITH`, `UNION`, `INSERT ... SELECT` and uncorrelated subqueries. It also
keeps the user and the settings out of a plan, so all sessions can share one.

There is no array type. The catalogs hold arrays as their text, and `ANY` and subscripts parse it. That would be too loose for users'
data, so it works only in queries that read a catalog. Joins of users' tables would run too, but by pulling both to the gateway, so they are refused.

## What went wrong

The binder kept a table of the client's parameter types, and took our registers for entries in it. psql never noticed, because it sends
no parameters. JDBC and Flyway failed on their first catalog query.
