# Swaps of its table start a long write again, without a bound

**Found by:** The project's own records. It is open.

**How it shows.** On three replicas, a `DELETE` of 100,000 rows took 18 s on an overloaded machine. Beside 27 swaps of its table's default in 50 s, it ended only 13 s after the last. It deleted every row.

**Cause.** A swap stops each running step on a table that it alters, and the gateway plans the statement again. A limit would fail a valid write because of a merge, and a swap may wait for no statement.

**Tried.** A step went on if the swap kept the table's layout and indexes. An `UPDATE` then ended in 2.8 s beside 19 swaps. But beside `SET NOT NULL` one stored 60,000 NULLs, since it kept its old rules. To be safe, a step would have to change its rules and translate its rows while it runs. That was not built.

**Test.** The script shows it.
