# A parser written by hand

## Problem

The gateway must read what psql, JDBC and migration tools send, and every form of `ALTER TABLE`. It must also refuse the rest by name.
A parser that accepts a clause and drops it is the worst kind here: `NOT VALID` or `DEFERRABLE` would be merged into production with
another meaning.

## Options

Each library was given 71 statements that PostgreSQL 15 accepts: 60 written for the trial, and 11 captured from psql's `\d` and `\dt`.

| parser | usable trees, of 71 | `ALTER`s, of 25 | µs for a point `UPDATE` |
| --- | --- | --- | --- |
| JSqlParser 5.4 | 52 | 19 | 29-44 |
| Druid 1.2.28 | 44 | 15 | 1 |
| Calcite babel 1.42 | 20 | 0 | 39-55 |
| libpg_query 15, through the foreign function API | 71 | 25 | 11, with its JSON read |

Druid misread `ADD ... GENERATED` without an error. libpg_query reads everything, but it is a second native library to ship for each
platform, and its tree holds all of PostgreSQL: each field that our code forgot to look at would be a clause silently ignored.

## Choice

Recursive descent over a lazy lexer. A clause that the parser does not know cannot be skipped, so the failure is a syntax error and
never a wrong meaning; known ones get `0A000`. A point `UPDATE` of 111 characters parses in 2.6 to 3.3 µs (seven warm rounds of
200,000, on a busy machine; not the trial's statement or run).

The tree is wider than the planner: joins, windows and subscripts are parsed because psql's and JDBC's catalog queries use them.

## Limits that a depth counter misses

- `1 + 1 + ... + 1` is parsed by a loop, yet makes a tree as deep as it is long. The finished tree's depth is checked too.
- `BETWEEN` and `CASE x WHEN` are written out, which repeats their operand: 60 nested ones are a short text and 2^60 nodes to whatever
  walks them. The token limit counts a repeated operand again.
- Comparisons with rows and arrays are written out by the binder. Its first guard limited each comparison to 200,000 nodes, which still let
  one statement hold a thousand of them. It now counts the terms that it binds.

## Printing is not the binder run backwards

A stored expression has its casts filled in, and the first idea was to print it without the implicit ones. That is wrong once edits
compose: after `TYPE bigint` and then `USING x * 1000000`, the cast around `x` is implicit, and without it the product overflows.
So the printer leaves a cast out only if binding the node without it gives the same node. The same test decides which casts are
derived again when a column under an index or a check changes type.
