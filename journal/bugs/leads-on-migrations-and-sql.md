# Leads on migrations and SQL that led to no change

**Found by:** Independent model-run testing of 03e44ccd, and the project's own records.

| lead | finding |
| --- | --- |
| Django 3.2's change to `BigAutoField` is refused | It drops and creates a sequence by name, which no release offered, and gets `0A000`. The manual now gives the way round. |
| A revert's fills are audited uncut | [Cut already](a-full-audit-log-kills-the-catalog.md), like every entry. |
| A merge of over 64 spilled runs has never run | `regressions/sql/sort-of-many-runs.py` runs one, and its rows are right. |
| Volatile functions are thin in the random comparison | `SqlMatchesPostgresTest.randomVolatileCallsAreMadeAsOftenAsInPostgres` nests them in subqueries, unions, groups, sorts and writes. It found no difference. |
| `FOR SHARE` is now refused | The manuals of 0.1.0 and 0.2.0 never name it or `FOR KEY SHARE`. |
