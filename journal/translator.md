# The translator and expressions

## The problem

One function turns an old row into a new one in the copy, in the tail, on branches and in verification. It must reach
millions of rows a second on a core, and give the same bytes on every replica, before and after a restart.

## Speed

A mapping is compiled into steps: copy a run of fields, write bytes that were encoded once, compute a `long` unboxed, or
compute any other value. The standard change is two steps, a copy of all eight fields and one division, since widening
changes no stored byte.

| the standard change, on one core | rows/s | allocated for a row |
| --- | --- | --- |
| decode to objects, compute, encode | 4.8 million | about 900 bytes |
| compiled steps | 14 million | 0 |
| compiled steps, and the key encoded again | 9 million | 0 |
| one index entry from a stored row | 12 million | 0 |

These are medians of three runs on a busy AMD EPYC VM, by thread CPU time, over 8,192 generated rows in cache.

The first measurement gave 5.3 million against 4.3, which suggested that the steps were hardly worth having. It was wrong:
a profile put most of the time in the harness, which missed the cache on each of 200,000 separately allocated rows. The
allocation matters as much as the rate. At 900 bytes a row a build would fill the young generation several times a second,
in the process that serves writes.

Generating bytecode was not tried. At 70 ns a row the translator is a small part of a rebuild.

## The same answer everywhere

- `now()` and the time zone are fixed by a `Pinned` node. Chance is fixed by a `Seeded` node, whose arguments are the key's
  expressions, so a later edit that widens or replaces the key substitutes into them and leaves the values alone. The
  translator refuses a mapping that still depends on either.
- Each random number hashes the seed, a counter and the whole key. A generator seeded with one 64-bit hash of the key would
  be cheaper, but 1.5 billion rows would then hold a repeated UUID with a chance of about 6%.
- Logarithms and powers use `StrictMath`, whose bits do not depend on the processor. The price is that `ln(3)` differs from
  PostgreSQL's in its last bit.
- Replicas evaluate index and check expressions while they apply commits. So regular expressions run on RE2/J, which cannot
  backtrack for minutes or overflow the stack, and a seeded test feeds every function and cast extreme values and fails on
  any exception that is not a SQL error.

## Agreement with PostgreSQL

`FunctionsMatchPostgresTest` applies casts, operators and functions to every combination of sample values, in both systems.
Its first run found 184 differences from about a dozen causes. Among them: `nullif` widened a `real`; `date_part` refused the
hour of a date; `\w` matched only ASCII; an empty regular-expression match split a character in two; and `2020-01-01` was
accepted as an interval. Those that remain are listed in [docs/functions.md](../docs/functions.md).
