# A migration's INSERT is an edit

## The problem

Django's `bulk_create` and Alembic's `bulk_insert` failed in a migration session, even into a table that the migration had just made. So teams ran `migrate` on production, unreviewed.
[The history](history-with-the-swap.md) already commits with the swap, but it reads its statements from the branch's rows and gates its tables whole. Neither will do for a table that tests and clients write.

The options were weighed by reading, and only the chosen ones built.

## Where the rows are kept

| option | why not |
| --- | --- |
| Read them from the branch's own rows, as for the history | A test's `UPDATE` of one would reach production, and nothing tells a seed row from a test's |
| Keep the statement's text, and run it at the swap | The catalog would need the gateway's planner. `now()` and random keys would differ from the branch's, and a later rename would break the text |
| Only the catalog has them, and the branch's switch writes them | The transaction could not read them, and `get_or_create` and Rails' validations do |
| The `INSERT` writes the branch as usual, and its values also go to the catalog, as DDL that the rows ride | chosen |

So a rollback, a savepoint, a dead gateway, the revision, the list of editors and the voided approval all work as for DDL. The catalog keeps the rows in the branch's schema, and takes them through each later edit and rebase with the translator.
A dropped table takes its rows along. A reset writes them again. When the branch takes in its merge, the swap forgets each own row that is still as it was inserted, so the fed one is not a second.
Resetting those tables would have been less code, and would have lost the tests' rows.

A statement leaves out each value that the column would get anyway. Otherwise any column that production adds would change it, and void the approval.

## Serial values

A branch draws from 2,000,000,001 up. Had a new table kept such ids in production, the next branch would draw them again and fail on its first insert. So a seed row draws from a counter that only its branch has as production would, from 1,
and the merge moves production's counter past those. From a counter of production's it gets a stand-in, which cannot be returned or given to another seed row. The attempts of one merge share the values that they draw.

## The gate

The cargo has the history's digests for the tools' tables, and none for a seeded one. There it takes the locks of an ordinary `INSERT`, and waits for none. Whoever waits for it ends the attempt, as before.
It is now written 128 rows at a time, and from memory, since 10,000 rows in one task would hold the shard.

A revert deletes by key, and compares each row under its lock. Later merges may have altered the table, so production's history of schemas is kept back to the merge while it can be reverted.
A table that the revert drops is gated whole, and must hold nothing but seed rows.

**Wrong at first:** a transaction past 16,384 units of work is staged, and a staged one cannot ride a switch. On the branch that refused 10,000 rows on one shard, which a test showed at once.
In production it hid behind a foreign key, whose check staged the cargo after the test for that had passed. Each attempt then ended itself, 252 times in ten minutes, while a test without the key passed. Both kinds of transaction now stay in memory up to 131,072 units.

**Also wrong:** the check of a new table's foreign keys saw only its own rows, and so missed a parent among the seed rows of an old table.

## Seed rows as parents

The commonest use failed in the first independent test: make a table of plans, seed it, and give every user a plan. The search for orphans runs before any cargo exists, so each user was a misfit for good,
and the request advised to delete them. On the branch the same failed if it was one transaction, as with Alembic and Django.

| option, weighed by reading | why not |
| --- | --- |
| Write the parents into the shadows during the build | An unaltered parent has no shadow, and verification would find rows without a source |
| Search with the cargo, as the attempt arms | That reads the whole child table inside the attempt |
| The switch's plan lists the values that seed rows offer to each key that it must prove | chosen |

The search, the check of writes during an attempt and the review count those values as present. That is sound because no swap comes without the cargo, and both are made from the reviewed statements. A build that began during the review
is taken over only if its list is the same. Stand-ins are never listed. A revert had checked a deleted parent against the children as they were, and now leaves a key that its switch must prove to that proof.

The same test found two more. A stand-in was refused only in an integer column of a seed row, so `UPDATE users SET plan = 2000000001` merged, and named no plan. Now the digits are looked for in every value and statement.
And a branch that merged while paused showed each serial row twice after `branch resume`. Resuming now takes them first, by a switch of its own: a rebase would have moved the base unasked.

## Writes beside it

Two shards of three replicas with nodes of 1 GB, on 15 cores that other work kept at a load of about 250. The table has 20,000 rows on one shard, an index and a foreign key. Four clients insert into it, update it on uneven keys, and update the seed rows' parent.
`scripts/seed-writes.py DIR single 100 10000 10000` does the same. One run, in which each merge and revert took one attempt, and no write failed or was lost:

| seed rows | slowest write in 3 s before | during `merge apply` | during `merge revert` |
| --- | --- | --- | --- |
| 100 | 64 ms | 42 ms | 56 ms |
| 10,000 | 46 ms | 210 ms | 148 ms |
| 10,000 again | 30 ms | 105 ms | 167 ms |

The rows are still prepared in one log entry and applied in one, so the wait should grow with their index entries. The limit of 60,000 rows and entries is three times this run's.
It was tried later, with 9,980 rows under five indexes on one shard of three replicas, three writers, and a load of about 200 from other work. In two cycles the slowest write took 280 and 122 ms during the merge, and 358 and 246 ms during the revert.
So the limit leaves no slack under the 300 ms there. It has not been measured on a quiet machine.

## What is left

- `ON CONFLICT`, and seed rows in a table that the same merge alters. The second needs the cargo's keys checked against the shadows.
- Django and Rails ask for the id of every new row, so in a table of production's they must give it.
- The catalog does not check its seed rows against each other or a later constraint. The branch does, unless a test has deleted one, and the swap always does.
- A merge names one contradicting row at a time, and only when it tries to swap.
- A live branch is fed the seed rows of a migration that its history does not list until a rebase. If its tool runs that migration too, the history's rule refuses the merge.

## A lone `INSERT` beside another branch's merge

A later independent test got `40001` for an `INSERT` outside any transaction: another branch's merge had rewritten a table, and so rebased this one between the statement and its commit.
Lone writes are run again where their plan commits, but a seed row commits later, with its edit. The gateway now commits that edit with the statement, and tries up to eight times. [A script](../regressions/merges/unasked-rebase-fails-a-lone-seed-row.py) tests it.
