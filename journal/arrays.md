# Arrays as types

Real schemas have array columns: 19 of Lago's tables could not be created. Arrays existed three times over, never as a type: as text with a side table
of "what clients are told" in the catalogs, as parameters split into elements, and as lists written out. Each place that passed a value on had to pass its note on too.

## The type

An array type holds its element's type, and shares its length and scale, as PostgreSQL's type modifier does. Code that asks "has this a modifier" then needed no change.
The new fields of `Type` are nullable and last, so every stored type keeps its bytes.

`name`, `oid`, `json`, `void` and the vectors became aliases: a base type under another name. Kinds of their own would have added a case to twenty switches, for no other behaviour.
The side table went. So did a special case for `oid::int`, which had worked only where both casts were written together.

Elements are stored as rows store them, so `int[]` to `bigint[]` and `varchar(3)[]` to `text[]` keep their bytes, and merge without a copy. In a key, an array is its elements' key parts and a low byte.

## What was left out

| form | decision |
| --- | --- |
| a first subscript other than 1 | Kept. The plan was to refuse it, but `indkey::int2[]` counts from 0 in PostgreSQL, and tools subscript it. |
| several dimensions | Refused: every function would need a second meaning. |
| arrays of enums in a table | Refused at first. A `USING` keeps the labels' texts of the time it was written by a `CASE` over the value, and there is no such expression for each element. That was too quick: a chain of `array_replace` over `text[]` is one, if swapped labels go by way of a spare text. |
| `int[] @> bigint[]` | Allowed, though PostgreSQL refuses it. Otherwise widening a column would break the application that is still running. |

`= ANY($1)` still plans a slot for each element, because keys and shards are found that way. Other operators now loop over the array.
Paths into `jsonb` stay texts and keep their old reader, since stored indexes depend on it. That reader strips Unicode spaces, which would lose data in a column, so arrays have their own.
Keeping it for new expressions too [was a mistake](bugs/jsonb-path-lost-unicode-spaces.md).

## Independent testing

Model-run tests compared arrays of 19 element types with PostgreSQL: as keys and indexes, in joins, groups and casts, and across 25 changes of type with their merge and revert. 231 uses of array parameters and of the catalogs lost nothing that 0.3.0 answered.
Beside the paths, they found that [long arrays could end nodes](bugs/long-arrays-ended-nodes.md), that `array_position('{3,1}', id)` needed a cast, and that `j['a']` gave `22P02` and not `0A000`.
`FROM t, unnest(a)` took quadratic time, 2.5 s for 5,000 elements, since each joined row measured the whole array again. An array now remembers its size.

Lago's `structure.sql` now makes 180 of its 185 tables, on a single shard.
