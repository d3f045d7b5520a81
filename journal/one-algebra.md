# One algebra for queries

**Problem.** A branch is for testing an application, and none could run: 9 of 37 everyday statements of a model-written billing application worked. The planner bound, chose and compiled in one pass,
into lambdas, so nothing could be reordered or pushed down. It had one engine for a user's table and another, with joins, for the catalogs.

| Option | Verdict |
| --- | --- |
| Let the catalogs' joins read users' tables | Left to right and in memory, with every table read whole |
| Calcite | It [parsed 20 of 71 statements](sql-parser.md), and would be another type system with other errors |
| An algebra of our own, placed by rules | Chosen. Every unique key has the shard key, so keys say most of what statistics would |

**Columns are variables.** Each is a register with one number in the whole statement. Positions in a row were the alternative, but then every reordering renumbers expressions, and
outer references need a mechanism of their own. With variables, "correlated", "lateral" and "reads the last round of a recursion" are one question: does the tree read a variable that it does not define?
Operators still pass real rows, and load the registers just before they evaluate. Leaving rows only in registers, as the old joins did, breaks as soon as an operator reads ahead.

**A subquery stays a slot in its expression.** An Apply node would compute it for every row, also where a `CASE` guards it against an error. The old slots hid what they read, which is why they were refused
on tables. Now each declares its inputs, and whether it is volatile or has an effect. The stored `Expr` is unchanged.

**One structure spills.** `RowStore` is a list with random access, in memory and then in blocks of a file. Sorted, it is the kept side of a join and the set of an `IN`; unsorted, a `WITH` query,
a window's partition and a round of a recursion. A partitioned hash join would be faster on large inputs, but loses the order of the left side and needs a second plan for one heavy key. Neither was timed.
Groups do not spill; they refuse.

**Lookups only narrow.** A join hands a batch of keys to a scan, which uses them for its ranges and not for its filter. The join then tests every condition itself. So a wrong choice of index
costs time and never a row, and the keys can pass through projections, groups and windows.

**Joined writes lock, test again, and then write by key.** Starting the statement again whenever a row had changed was simpler, but gives up its locks each time, so a hot counter under
`UPDATE ... FROM (VALUES ...)` would starve. It is kept for the changes that one row cannot judge. A batch's new values travel as a `CASE` over its keys, which needs nothing new from the shards.

**Writes in `WITH`.** A shard shows a transaction all its own writes, and cannot hide those of the present statement. So a scan that would follow a write of its table is read first.

**What went wrong.** The generated queries found two wrong answers in their first full run: `RETURNING` read the joined table's columns one place off, and `>= ANY` tested the variables
of its query instead of those of the kept copy. Reading found a third: `RETURNING (SELECT ... FROM old)` ran the `WITH` query after the write. An existing test caught that `excluded` had stopped making names ambiguous.

**Checked.** 4,800 generated statements, from 12 seeds, gave PostgreSQL's answers. So did 6,828 queries sampled at even steps from 11 files of sqllogictest (`select1` to `select5`, and the first of four `random`
and two `index` sets), on two shards, with unique indexes made plain and rows compared without their order. 32 of the billing application's 37 cases are now a test; the others needed isolation levels, views or foreign keys; three of them have run since. Nothing was timed.

A later run took all 8,884 queries of `select1` to `select5`, two `index/delete` files whole (8,513), and every twelfth query of the other 575 `index` and `random` files, without those on views.
Of the 463,629 that PostgreSQL answered, 17 failed here and none differed. The 17 overflowed or divided by zero; in the three that were read, PostgreSQL drops that part because a NULL beside it decides the result.
Five more were answered here, where PostgreSQL divides by zero in a branch of `CASE` that no row takes.

**Left.** Joins run on the gateway, so an invoice with its customer and lines takes three round trips to its one shard. Module `query` does not depend on the protocol, so that a shard can come to run a whole tree.
The catalogs' arrays are still text, and allowed only in queries of the catalogs.

**A false alarm.** Two `index/delete` files once gave mismatches, and that run's log was not kept. Run again, five of them differed on production, 163 times, and none on a branch.
Each began at a `DROP TABLE` of a filled table, which production refuses. The runner went on, and so compared the old rows with PostgreSQL's new ones. Once it emptied each table before the drop, all fourteen files ran, three of them to their end, and none of 77,000 statements differed.
A runner must stop at the first statement that only one side takes.
