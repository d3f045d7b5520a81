# Checking production's statements

## The problem

A merge stopped no write in the database, and still broke the application. Tried as a user would on 0.5.0: a rename merged with no warning, and 161 live statements failed. After the guide's own `USING` example, the deployed code stored 70 dollars as 0 cents.
Gateways see every statement, and the planner needs no session and no statistics. So planning a statement on both schemas gives an exact answer, as far as that does not depend on values.

## What a gateway keeps

It must be plannable, hold no value, and survive a restart.

| option | verdict |
| --- | --- |
| The cached syntax trees | They hold the literals of whatever was not lifted, such as those of joins, and go with a restart. Not built. |
| The slow log's shape, with `?` | It loses the types of numbers, `ORDER BY 2` and `numeric(9, 2)`, and does not parse. Not built. |
| A sample in memory, and a shape on disk | Two mechanisms, and verdicts that change at a restart. Not built. |
| A template in which every constant is a parameter | `GROUP BY` no longer matches its output, a partial index is never chosen, and `interval $1` does not parse. Not built. |
| **A template with stand-ins** | Chosen. |

A number becomes another of its type, and a string a parameter. Equal strings in equal places share one if the statement groups. A constant stays only if the schema has it too, in an index or as an enum's label, and even then it is never shown.
Of any other string one bit stays: whether it is surely no number. Lists lose the items that repeat a form, or each length of an `IN` would push another statement out.

The text of a shared statement is looked at once a second, and every other run adds to a few counters. A statement that is not shared is planned on every run anyway, and now lexed once more.

Dropping the least recently run forgets a monthly job first, and dropping the least often run does too. So room is taken from the largest group of one user's statements that start alike.

## What counting costs

The aim was under 2% of a gateway's time. This is the share of its Java samples (JFR, every 2 ms) under `PortalRunner.count`, with pgbench and 16 clients for 30 s after 25 s of warming. It is one run each, on a machine with five times more runnable threads than cores.
The samples leave out the kernel, so the share of all its time is lower.

| statement | a second | samples | share |
| --- | --- | --- | --- |
| A read by key, prepared | 12,354 | 48 of 3,255 | 1.5% |
| The same with literals, whose plan is shared | 5,927 | 21 of 2,759 | 0.8% |
| A join with literals, planned on every run | 431 | 151 of 2,462 | **6.1%** |

The last misses the aim. Half of it is the template, and a third the look-up of its tally, in code that so few runs had probably left uncompiled. It was not measured warm.
A rough hash of the text would spare both, but would take `ORDER BY 1` for `ORDER BY 2`, and so could lose a statement. Sharing the plans of such joins would remove this cost along with their planning.

## Where it is planned

On the gateways. The catalog sends the schema and the change, so a gateway whose schema is behind needs no shard. Only statements that name a changed object, or any view, are planned. Verdicts are kept by the hash of the question, so the swap's check plans only what is new since the review.
A gateway answers after 300 ms with what it has, and is asked again. Thus a busy one is never taken for a silent one, and a silent one costs a review 1 s and a swap 3 s. The check is one round trip before each attempt, outside the turn of swaps, with no shard armed.
Its message has the whole schema. That is the cost to remove if thousands of tables meet dozens of gateways.

Findings are never stored in the catalog. So they cannot change a revision, and a new leader has nothing to recover. Gateways report ages, so no two clocks are compared.

## What went wrong

- Planning misses three failures, which are now rules: an omitted `NOT NULL` column, a sequence's name, and an `INSERT` or `COPY` without a column list. After a drop and an add, that last one succeeds with its values in other columns.
- A random default reads the primary key in the row mapping, so every `INSERT` would have looked stale beside `gen_random_uuid()`.
- At first a literal `NULL`, or a word for a column that becomes a number, held the swap like any other breakage. But `UPDATE t SET code = '0' WHERE code = 'none'` is how a misfit is mended, and each such repair would have held its merge for a minute.
  Those statements are listed, and the misfits that they write do the holding. A conversion that is more than a cast makes no misfits, so there the statement holds.
- The first rule for `slower` compared scores. Once a shard could choose among several indexes, the loss of any of them mattered, so it now compares the columns by which each way confines its rows.
- One unanswered question made a gateway silent, also at the swap. A gateway that was stopped for 2.2 s let a fill through, and 885 rows were stale 3 s later. One planning may take 2 s by itself. The swap now asks three times, and also names a gateway that has not come to the end of its statements.
- Statements were planned in the order of a hash table. With 21,000 of them a cold check took 4 s, so a review could leave out the busiest. They are now planned by their number of calls.
- An `INSERT` that gave neither column counted as the application's choice. But hardly any gives `created_at` or a serial, and a column that was filled from one stayed NULL in every new row, unreported.
- Any number after `BY` or a comma passed for an output's position, and was shown: `ORDER BY 4111 IN (a, b)`, or all that follows a column named `by`. The file also kept a `COPY`'s `NULL` string, and any argument of `nextval`.
- Missed or unchecked, in 115 statements that were run before and after a merge: `string_agg`, whose separator cannot be a parameter, labels in an array's text, and a table's name in `regclass` or `pg_get_serial_sequence`.
- A `NATURAL JOIN` plans on any schema. After a rename with an overlap, one compared a column fewer, gave other rows, and was no finding. The check now compares the pairs of columns that each matches.
- The first count took a cursor's first `Execute` for a continuation, since such a portal can start at `Bind`.
- Allowing breakage by cancelling and requesting again would throw away hours of building. A parked merge goes back to `requested` with its shadows instead.

## The test

`RandomFindingsTest` runs random statements before and after random migrations, and compares each one's findings with what it then did: an error, other columns, a filled column that is behind, or an index that its plan has lost.
Its first judge of `slower` read only a plan's first choice, and so took three right findings, of indexes that a shard may choose instead, for false alarms.
It does not draw failures that depend on a bound value, which the check cannot see.
