# json, time and inet

**The problem.** Frameworks use these three without being asked: Django's `TimeField` and `GenericIPAddressField`, and `json` in older Rails schemas. Each refused a whole table.

**json is a kind of its own, held as its checked text.** Two cheaper ways were weighed and not built.
- Storing it as `jsonb` loses the order of keys, repeated keys and `1.0e1`, so a dump would not come back with equal rows.
- Calling it text under another name, as the catalogs' `json_build_object` did, lets `=`, `||` and every text function take it, and overloads go by kind, so `->` could not tell it from text.

The text is checked once, by the parser that reads `jsonb`. After that, counting brackets and quotes finds its parts, with no tree. The system itself still compares two of them by their bytes,
as spills and read-backs must. So the refusal to sort, group or index one lies in binding, at eight places, and not in the comparison.

**inet is stored in a form that sorts.** PostgreSQL compares the bits that both networks have, then the lengths, then the whole address. That is the order of (family, masked address, length, address),
so keys need no code of their own. It costs 10 bytes for IPv4 where 6 would do. Java reads `::ffff:1.2.3.4` as an IPv4 address, and PostgreSQL does not, so that is put back.
`cidr` is left out: its input has classful short forms, and few schemas use it.

**time is a long,** and its reader is that of timestamps with a date filled in.

**What went wrong.** The first comparison with PostgreSQL, of 130 statements, found one bug: the shortcut that gives `column -> 'key'` only that member went by the operator's name, and handed a `jsonb` tree to the `json` operator.
One difference is left on purpose: `#>> '{}'` of a number with spaces before it keeps those spaces in PostgreSQL.
