# Letting an older branch go on only across an exact conversion

## Problem

An older branch reads production's new rows through the inverse of each merge. A list said which casts have one, and it held
`timestamptz` to `timestamp`. In New York, 05:30 and 06:30 UTC on 2024-11-03 both become 01:30. Once production wrote such a row again, the
branch showed 06:30 for 05:30, and `branch verify` passed: it translated the row again with the same inverse.

The exact cast on the way back did not help. It asks whether the guess converts forward to production's value, and a wrong guess does.

## What was on the list wrongly

We went through the list again asking whether two values can give one result, and `ConversionsTest` now tries every pair of 24 types on
hard values in four zones.

| conversion | values that meet |
| --- | --- |
| `timestamptz` to `timestamp` | both passes of a repeated hour |
| `timestamp` to `timestamptz` | a skipped hour, and the hour after it |
| `date` to `timestamptz` | a skipped day, such as 2011-12-30 in Apia, and the next |
| text to a shorter `varchar`, or unlimited `bpchar` to anything narrower | `'abc'` and `'abc  '`, since trailing spaces are cut without an error |

The random merges found one more. A generated column that production recomputes and keeps, while it drops an input, was worked out
again from that input's default.

## Options

1. **Decide by the rows.** Go on if no row at the swap is ambiguous. Most tables would pass, but it costs a scan of every shard inside
   the mirror's apply, and the shards could decide differently.
2. **Make ambiguous values misfits.** The branch stays live, but hides rows that it showed a moment ago, and every `varchar` value
   short of the old limit is ambiguous.
3. **Decide by the types and the zone**, and otherwise hold. Chosen. A zone with one fixed offset, UTC above all, still goes on.

None was measured; the first two fail on paper. The price of the third is a rebase after a `varchar` is shortened.

## How verify can know

The old values are gone, so there is nothing to compare with. Instead `Lookalikes` converts the neighbours of each value that was worked
out backwards: one unit up and down, one more space, and the nearest change of the clocks. If one gives production's value too, the
branch is guessing, and the row is named. It uses no part of the list, and the test demands that it catches every value that comes
back changed.

## Merges that were logged before

We first meant to apply the new rule to all of history. But mirrors replay their log after a restart, so one replica would have followed
a merge that another held at, and DDL on a branch that had already crossed one would have found no rows to build from. A logged change
without lineages therefore keeps the old rule, and `verify` reports what it gets wrong.
