# Correcting a function that stored data depends on

## The problem

With `SET timezone = 'CET'`, a merge turned 2024-07-01 12:00 into 11:00 UTC, where PostgreSQL gives 10:00. One table of 20 abbreviations
served the session's zone, `AT TIME ZONE` and input text, and what it lacked fell through to the JDK's `ZoneId.of`, which counts offsets
eastward. `MSK` ignored 2011 to 2014. Dates were matched against six patterns, so `1/31/24` was refused.

Correcting that is easy. The trouble is that 9659cb2 is released, and a tree is a pure function of its definition. A replica computes
an index's expression again to delete an entry, to rebuild the tree and to replay its log. A shadow table was computed in the old `CET`.
An error that turns into a value matters too, since it is recorded as a misfit.

## Options for stored expressions

| option | why not |
| --- | --- |
| Change the meaning, and say so | An update would leave its old index entry behind, and a postponed merge would hold rows in two meanings. |
| Rebuild the affected trees at the upgrade | A unique index or a check may no longer hold, with nobody to ask. An approved merge would write other values than were tested. A replica that replays a swap after the upgrade would get another root than one that swapped before it. |
| Rewrite old names to equivalent ones, `CET` to `<+01>-01` | Works for a constant only: not for a zone in a column, in text that is cast, or for `sqrt`. |
| **Mark new expressions, and keep the old code for unmarked ones** | Chosen. Nothing is migrated, and the old bytes decode and encode unchanged. |

`Expr.Call` and `Environment` gained a nullable `revision`. Immutable functions look at the call's. Casts of text and stable functions are
only ever stored under a pinned environment, and look at its. The cost is old code that must stay: `OriginalTimes` and a branch in
each corrected function.

Marking every new call would have been simpler, but a query finds an expression index by equality. Every index on
`at AT TIME ZONE 'Europe/Paris'` would have gone unused. So a call is marked only where the correction can matter for its arguments:
a constant zone with the same rules in both readings gives the stored form, byte for byte. `Retyping` keeps a call's revision, or a
change of precision would have changed a generated column's meaning.

At first the digits of a float were left alone, because a cast had no revision, and so were Base64 without padding and 60.5 seconds in
`make_timestamp`. But a merge stores those digits as text, so casts now carry a revision too, set only from a float to text. The exact cast that undoes
one takes the same revision, or an older branch would list `9.999999999999999e+22` as a misfit.

`clock_timestamp()` needs no mark. It is stored only under a pinned environment, which has no running statement, and there it stands still as before.

## Zones

`ZoneId` cannot hold a POSIX rule with summer time or an offset over 18 hours. Registering a `ZoneRulesProvider` for each name would
be global and unbounded, so `Zone` is our own interface of two methods.

Fifty of PostgreSQL's abbreviations are tied to a region, and mean what that region's data called by that name at the time. The JDK has
no such history. But the IANA database has replaced all but one of those names by numbers, and PostgreSQL then uses the region's own
offset. Only `MSK` needs a history, of two dates.

`TimesMatchPostgresTest` compares every region and abbreviation with PostgreSQL 15.18, as a session's zone, in `AT TIME ZONE`, in
`date_trunc` and in input text, at random times from 1997 to 2024, and POSIX rules from 1700 to 2399. Earlier years of regions are not
compared, because the two sides have different builds of the IANA database (2026a and 2025b).

PostgreSQL reads a rule for all-year summer time (`EST5EDT,0/0,J365/25`) an hour off on the first days of January, and prints another
time than it read. We do not copy that.

## Dates

More patterns would never have caught up: PostgreSQL has no list of formats. It splits text into fields, and gives each a meaning
from what came before. `DateTimeReader` does the same. The first guess, that a zone may stand anywhere, was wrong: `EDT` or `MSK` before
a joined date is refused, while `PST` is accepted. Of 100,000 random texts, each read as three types, 3 differ, all with a number
too large for 32 bits.

## Regular expressions

In PostgreSQL the first quantifier decides whether the whole match is longest or shortest, and each part then takes what it prefers, from left to right.
In RE2 each quantifier decides for itself, and the earlier alternative wins. So `Y*?([0-9]{1,3})` took `123` from `XY1234Z` and not `1`, and
`(a|ab)(c|bcd)(d*)` split `abcd` after `a` and not after `ab`. RE2's word edges and `\s` also know only ASCII.

| option | verdict |
| --- | --- |
| Find the extent with every quantifier lazy, and let RE2 share it out | Built first (8737509). It mended laziness, and neither alternatives nor word edges. |
| Refuse the patterns whose groups could differ | Any repeat beside a group could, so it would refuse most patterns in use. |
| Share a match out by running RE2 on parts of the pattern | An anchor inside a part cannot see the text around it, and each split costs a run for every candidate length. |
| **A Thompson automaton of our own, cut into PostgreSQL's parts** | Chosen. One forward and one backward run settle a split, and nothing backtracks. |

RE2 stays for stored expressions, and for constant patterns on which both agree, so that those still find their indexes.

`TextsMatchPostgresTest` compares random patterns, floats and encodings with PostgreSQL 15. Its first 5,000 patterns all agreed. Of 100,000, one
found that a backward run could leave a bounded repeat through its entry and come round an outer loop, so those repeats are now nested parts.
