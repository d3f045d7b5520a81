# Enum types

Enums were the largest avoidable gap in two public schemas. Three things had to hold: rows sort in the declared order, adding or renaming a value
rewrites nothing, and two branches that each add a value merge.

## What a row stores

| option | order in keys | `ADD VALUE` in the middle | `RENAME VALUE` |
| --- | --- | --- | --- |
| the text | wrong; every key needs a lookup | free | rewrites the table |
| the ordinal | right | rewrites the table and its indexes | free |
| a number for each value, as PostgreSQL's OID | wrong; RocksDB compares bytes | free | free |
| **a fraction between its neighbours** | right | free | free |

These were weighed on paper, and only the last was built. A position is the digits of a fraction in base 256. The first 255 appended values take one byte,
and a value that halves a gap adds a byte every eighth time. So a new version of a type is a cast that keeps bytes, like a longer `varchar`, and
the rest followed from what widenings already do: an older branch undoes it with an exact cast, and a value that it lacks is a misfit.

The whole definition travels in each `Type`. Evaluators, the translator and stored tree definitions stay pure functions, with no schema to look in. The cost is
that a plan holds the definition ([now only once](enums-encoded-once.md)), hence the limit of 1,000 values.

A value also has an id, hashed from its first text. Two branches that run one migration agree on it without having met. Shards are chosen by the id and not by
the position, because a merge may move a branch's new value behind production's, and the branch's own rows must not change shards.

## Merging

Treating each column's new type as a conversion would make any two `ADD VALUE`s conflict. So types merge first, and the base and both sides' edits are restated in
the merged versions. Casts between versions vanish, and the table merge runs unchanged.

Plain substitution is wrong in one case: a conversion to or from text, followed by a rename. The restated conversion would use the new names. It gets a `CASE`
for each renamed value, which also makes the diff's SQL right.

## Misfits that block nothing

A request took the branch's misfits for those of its merge. But a row with a value that production added later is a misfit only on the older branch, so the request warned of a block
that never came. Widenings and dropped checks did the same. Leaving out every table that production has changed would have hidden true misfits. So the branch shard
runs each misfit of such a table through the merge's own change, and lists those that fail.

## Comments and INCLUDE

Comments are a map in the schema, by object id, and no field of a table. So a comment alters no table, and production takes it at any size.
`INCLUDE` is only recorded: no plan reads an index without its row, so storing the columns would cost every write and gain nothing.
