# Merging schemas by identity and by value

## Problem

Production moves while a branch is open. We wrote down 43 pairs of edits with the verdict that a careful engineer would give, and ran
each side in PostgreSQL 15.

## Options

1. **Replay the branch's DDL on production.** It gets 19 of the 43 wrong: 9 conflicts pass, 9 clean merges fail, and after a swap
   of names one alters the wrong column.
2. **Compare the three end schemas.** With ids this follows renames, but it cannot see values. `TYPE bigint` and
   `TYPE bigint USING price * 100` end in the same schema, and a `USING` that reads a column which production dropped leaves no trace.
3. **Compare schemas and row mappings.** Each side's change already holds, for every column, one expression over the base's columns.
   That says what was converted and what was read, and it is the thing that the builder runs.

Only the first was run; the second fails on paper. We built the third.

## What follows from it

- The merge is symmetric, and gives two changes that end in one schema: production's, and the branch's own rows'. So a rebase is the
  same computation as a merge, and a random test can swap the sides and demand the same verdict.
- The price is one conflict that production could do without. If production filled a new column from `x` and the branch drops `x`,
  production no longer needs `x`; but the branch's own rows would have no value for the new column.
- A diff's SQL is written from the net change, so it needs an order of its own: spare names for swaps, and one shared `ALTER TABLE`
  where a `USING` reads a column that goes. The random test runs that SQL and compares schema and rows with the mapping's.

## Widening is narrower than "loses nothing"

`integer` to `numeric` loses nothing, and can be undone for other branches. But a check or a backfill that divides means something else
after it, so for conflicts it counts as a conversion. The two questions have separate answers in `Conversions`.

PostgreSQL refuses any change of type under a generated column. Then "widen, and generate from it" would merge in one order and not in the
other, so widenings are allowed there and the generated column is computed again.

## A wrong guess

When both sides added `c USING lower(x)` and the branch also added `d` from it, the branch's mapping says only `d = lower(x)`. The first
version replaced any such subexpression with production's `c`. But after its swap `c` is an ordinary column, and may no longer be
`lower(x)`: `d` would have got values that the branch never showed. Production's column now stands in only when `x` itself is gone or rewritten.

## What random edits against PostgreSQL found

- A check on a `varchar` column survives a change to `integer` there, because it was stored as `column::text`.
- A column's type can be altered twice in one statement, if the first time keeps the type.
- `CREATE TABLE` drops a repeated `UNIQUE`, and `ALTER TABLE` keeps it, so a printed schema adds unique constraints afterwards.
