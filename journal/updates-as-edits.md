# A migration's UPDATE as an edit

## The problem

Of 1,203 migration files in three real applications, 96 change data, and 50 of those update a row from its own columns. A merge carries no rows, so each had to be rewritten as a `USING`, which no tool emits.
The guard on merge requests made those migrations safe by refusing them. They still could not ship.

## How to hold the statement

| option | result |
| --- | --- |
| Rewrite it in the gateway to `ALTER c TYPE t USING CASE WHEN ... ELSE c END`, as the guard's hint does | Not built. Edits compose by substitution, and `SET s = 'b' WHERE s = 'a'` mentions `s` twice, so each statement doubles the expression. By count, the limit of 256 long values comes at the seventh. It also loses the text, and the constraints in between |
| Keep a list of statements and requirements beside the mapping | Not built. Placement on branches and production, the check at arming, rebases and reverts would each need to know of it |
| A new kind of expression, `Updated`, which computes its inputs once and carries its text and its guards | Chosen. Nothing below the schema editor changes: a broken guard is a value that cannot be converted, which is a misfit already |

With `Updated`, a series on one column grows by addition. A second column that depends on each step of the first grows by the square, since each column's value is still its own expression.
I expected 40 such statements to fit, and they passed the limit of 10,000 nodes; 30 fit. Two columns that read each other still double. Sharing steps between columns would need a mapping with stages.

Computing the inputs eagerly has a second use. `SET a = 60 / b` followed by `SET a = 0` fails in PostgreSQL where `b` is 0, and substitution would have dropped the division.

A small expression can now double a text at each step, so an update that touches long values always has its work bounded.

## Constraints half way

PostgreSQL checks each statement. A merge checks the last schema. So each fill carries the `NOT NULL`s and checks that read its column, for the row before and after, and every `NOT VALID` check for the row after.
The check before is for `SET NOT NULL; UPDATE ... WHERE c IS NULL`: a NULL that production writes later fails the first statement in PostgreSQL, and would have been mended here.

At first three things stayed different, all on the side of merging rows that satisfy the final schema:

- Uniqueness is no function of one row, so it is checked at the end, as if deferred. PostgreSQL's own verdict there depends on the order of rows.
- A check that is added and dropped with no update of the row in between is not run. The random comparison met this at its 66th seed, through a dropped generated column. It is the old rule that edits which cancel out leave no trace,
  and dropping a constraint is how a branch gets rid of its misfits, so the rule stayed and the generator no longer draws that pair.
- An update of a column that is then dropped unread goes with it, for the same reason.

A second reading rejected that. The failing seed had shown a real difference, and `ADD CHECK (cents = dollars * 100); DROP dollars` is how a careful migration makes sure of its data before it destroys them.

| option | verdict |
| --- | --- |
| Hang each lost check on a column that survives | Not built. That column would count as rewritten, in conflicts, reverts and open transactions, and uniqueness cannot be held so |
| Refuse every drop of something unmerged | It would refuse the usual `CHECK (x IS NOT NULL)`, `SET NOT NULL`, `DROP CONSTRAINT`, and leave no way to take an edit back |
| In a migration session, compare the table before and after each statement, and refuse if a test is lost that production's constraints do not imply | Chosen (`MigrationStep`). An ordinary session keeps the old rule |

Generated values and index expressions that fail half way were missed too. They are functions of one row, so they became guards.
The generator draws the pair again, drops any column, and sends invalid statements, which must fail with PostgreSQL's code.

Uniqueness within one statement is [refused where the order of rows could matter](bugs/update-of-a-unique-key-merges-where-postgresql-fails.md).
Still different: an index entry that is too long only half way, and a parent's key that a `USING` changes and changes back.

## The diff

The diff is a script that runs, and a statement's text has the names of its moment. `UpdateScript` cuts a table's lineage at each update, makes up the table as it then was, and has the existing writer go from one such table to the next.
The random comparison runs each diff in PostgreSQL too.

A `USING` survives a rename or a widening by production. An update conflicts with those: its text would be untrue, and its guards could outlive a constraint that production has dropped.

## Reverts

A rewritten value that was written after the merge is worked out backwards, or blocks the revert. For `SET currency = 'EUR' WHERE ...` that would block on every new row. Such an update does not change what the column means, so a later value stays.
One that reads its own column, such as `n * 100`, keeps the old rule, and `lower(email)` keeps a value that it would not change.
My first rule looked only for the column itself in the `SET`. That kept new values in the wrong unit after a detour through a spare column, or a swap of two. The rule now asks whether the value comes from any column that the merge rewrote.
All of that guessed at meaning, and [a third case was wrong](bugs/revert-keeps-an-ambiguous-value.md). The guesses are gone: a later value goes back only if exactly one old value leads to it.

## What counts as listing keys

Equality or `IN` on all parts of any unique key, in any alternative. At first a range was not refused, since `id < 1000` is a fair description of rows. But [a loop over ranges loses data](bugs/migration-in-batches-misses-later-rows.md), so an upper bound now counts, unless it is a time.

## What held under a second reading

Beside PostgreSQL: time zones that change within a transaction, savepoints, arrays, enums that are renamed or replaced, random values, a new primary key after an update, and 70 seeds of the restored generator.
Array, enum and NULL parameters were written in rightly. Two branches with the same update apply it once.
A leader was killed during such a merge of 100,000 rows, beside two commands that shared a backfill of the table. Each row was changed once by each, and the revert was right.

A stacked branch conflicts if it updates or drops a column that its merged parent updated. That is safe, but it must be made again.

## Speed

The goal of ten times PostgreSQL's batches is missed; [the record](measurements-of-features.md#backfills) has the pairs, from a busy machine. I had expected the builder's millions of rows a second.
On 8 cores of a quiet machine, with a second cluster on other cores and the same disk, `9280fa9b` merged 8 million rows in 7.2, 7.4 and 8.1 s. The branch took 4.0 to 4.5 s more, and the statement, request and approval 4.4 to 5.1 s.
PostgreSQL's half of that comparison ran past its time limit and gave no figure.

Nothing was profiled. Three suspects: the merge builds the table's index again, it computes the value a second time for the revert's hidden column, and `Updated` boxes integers where a plain `USING` does not.
