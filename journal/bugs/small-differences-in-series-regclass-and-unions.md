# Small differences in series, regclass and unions

**Found by** independent model-run testing of b66318f8.

| how it showed | cause | fix |
| --- | --- | --- |
| `generate_series` of timestamps gave `22P02` | literals were read as integers before the other bounds were checked | it gives `0A000` |
| `attrelid = to_regclass('t')` gave `42883` | the result is held as a name | it becomes the OID in `=`, `<>`, `IN`, a cast to `oid` and a system function's argument |
| `EXISTS (SELECT 1 / 0 ...)` failed, and took locks that its list named | the subquery ran whole | the list and the order are only checked, under PostgreSQL's conditions |
| `GROUP BY c.oid` gave `42803` | catalogs had no key | a catalog's OID covers its other columns |
| `INSERT ... SELECT '1.5' UNION SELECT '2'` into `numeric` succeeded | the target's types were hinted into the union | the hints are gone, and it gives `42804` |
| `pg_sleep` and the advisory functions were described as `text` | no `void` | they are described as `void` |
| `c = ANY(ARRAY[$1, $2])` on `char(n)` ignored trailing blanks | the parameters took the column's type | they are compared as text |
| a backslash at the very end of `COPY`'s input made an empty text of a NULL | the field was compared with the marker before the backslash was dropped | it is dropped first |

**Tests.** The `subqueries` and `catalogs` scripts and `formsThatAreNotOfferedAreRefused` of `StatementsMatchPostgresTest`, `ConversationsMatchPostgresTest`, and `LineReaderTest.aBackslashThatEndsTheInputIsNoPartOfItsField`.

**What else was considered.** Holding `to_regclass` as an OID would have shown numbers in place of names wherever its result passes through a subquery or `coalesce`.

**Left as it is, and stated in the manual.** `pg_typeof` is described as `text`: the binary form of a `regtype` is an OID, which the value does not hold. `COPY` takes `\.` without a line ending, and refuses it after data on its line, where PostgreSQL 15 drops the rest of the file without a word.
