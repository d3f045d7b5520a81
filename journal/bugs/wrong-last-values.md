# A sequence's `last_value` was stale, too low or out of bounds

**Found by:** Model-run testing of [the second counter](dump-after-a-raised-step.md), against PostgreSQL 15.

| how it showed | cause | fix |
| --- | --- | --- |
| The first `SELECT last_value` after `RESTART 1000` gave 1, and after a rebase it failed. Dumps were right, since they read the catalogs first. | The plan holds the sequence's id and restart, and nothing checked the schema of a plan without tables. | The schema is read again first, as for an enum. |
| `RESTART 500` and then `MAXVALUE 10` passed, and PostgreSQL refused the dump's `setval`. | The maximum was compared only with values that were taken. | It is refused with `22023`. |
| An unused sequence showed a value below its raised `MINVALUE`. | It showed its first start. | It shows the value that it will give. |
| After a rebase and a raised `INCREMENT`, a sequence that both sides had created showed less than it had given. | Only its first counter followed it to production's id. | Both do. |
| After a `setval` within one step of the end of `bigint`, it showed less than that. | A whole step was taken off a position that had stopped at the end. | A counter that is used up shows its maximum. |

**Test.** `DefinitionsTest`.
