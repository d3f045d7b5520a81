# Serial values on a branch that is still being fed

A counter lives on shard 0 of its database, not in the catalog, because inserts must work while the catalog is down. Gateways lease
blocks from it. A block starts at 32 values and grows fourfold whenever it is used up within a second, so a quiet table has small
gaps and a bulk load rarely asks. The counter is named by the column's id, so a rewrite of the table cannot set it back.

A branch is the hard case. Its own rows hide production's rows of the same key, and production keeps sending new ones. With a
copy of production's counter, each row inserted on the branch would soon hide a real one, without any error.

| option | why not |
| --- | --- |
| Lease from production's counter | That is a write to production, which the branch cluster must be unable to make. It would also use up production's values |
| Negative values | They break `CHECK (id > 0)`, and sort the newest rows first |
| Start a fixed distance past production's counter | A busy table catches up: at 10,000 inserts a second, a million values last 100 seconds |
| Start near the end of the type | chosen |

The starts are round numbers, so that a branch's rows are easy to tell. That of `bigint` is below 2^53, which JavaScript reads exactly.
A table that was created on the branch starts there too, because it is fed once the branch has merged. What remains is a production
`integer` counter past two billion, which has 7% of its range left and needs widening anyway. A row that is hidden then is [listed](bugs/own-serial-value-hides-a-production-row.md).
