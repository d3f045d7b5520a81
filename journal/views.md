# A view is text with ids for names

**Problem.** Real schemas have views, and dumps of them did not load. A view must mean the same after any rename or added column, on either side of a merge, and a merge must know exactly what it needs.

Only the last option was built. The others were judged on paper.

| option | why not |
| --- | --- |
| Keep the text as written, and bind it anew | A new column changes `*` and `NATURAL`, and captures an outer name in a subquery. Two sides' renames would have to be merged as text. |
| Store the algebra's tree | It holds closures, and every change to the planner would be a change of disk format. It cannot be printed as SQL. |
| Store the syntax tree, with ids | Some forty records become a disk format, and the printer is needed all the same. |
| **Normal text, with ids where the schema's names go** | Chosen. The format is seven small records, and SQL is already a promise. Planning parses the text again. |

**How the text is made.** Every item of `FROM` gets an alias that is unique in the view, every column is qualified, sort keys that name results become numbers, and `*`, `USING` and `NATURAL` are written out.
The printer has no rules of its own for names: it binds each `FROM` with the real binder and asks those scopes. Listening to one run of the binder looked cheaper, but the binder binds equal terms once and unused windows never.
The printed text is bound again before it is kept, so a flaw of the printer tends to fail `CREATE VIEW`, and not a later read. The price is that the catalog now depends on module `query`.

**Strings.** `'paid'` must follow `RENAME VALUE`, and `'2024-01-01'` must not move with the reader's zone. The binder coerces a string deep in its typing rules, with no trace of where it stood.
A parameter gets its type by the same rules, so for each string that could be a label or a time, the query is bound once with `$1` there. That is quadratic, and bounded.

**One question serves DDL, merges and reverts:** what does this view need that this schema lacks? `DROP` asks it afterwards, and refuses or cascades. A merge asks it of the merged schema, and a revert of the reverted one.
A diff drops a view and creates it again only where PostgreSQL would refuse one of its statements otherwise.

**Checked.** The scripted and the generated queries that are compared with PostgreSQL also run through a view. Random edits of views, foreign keys, tables and enums on two sides must give PostgreSQL's SQLSTATEs,
and the printed schema and the merge's script must give its views' rows there.
52 of the 53 views of Lago's schema were created; the other lacked its table.

**A gateway ran out of heap** after eight minutes of sqllogictest, whose files create and drop thousands of views. Each kept plan holds the schema that it was made on. Versions share their tables, but did not share their views:
the gateway that survived had 681 schemas, 641 tables and 48,428 views. Views are now shared too. Sharing leaves each version's own lists, comments and altered tables, which no weight counts. So a database's plans are dropped as soon as one is kept on a newer schema: they would have been made again anyway. `KeptPlanTest` checks that; the run of sqllogictest was not repeated.
