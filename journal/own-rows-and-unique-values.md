# A production row that shares a unique value with an own row

## The problem

A branch checks an own write against the rows that it shows at that time. A production row that arrived later with the same unique value broke the
constraint on the branch, with no warning and no misfit. Every other misfit is recorded in a tree as the feed applies its row. This one cannot be:
branches share production's trees, and each has other own rows.

## Options

Only the last was built. The others were rejected on paper, and none was timed.

| option | why not |
| --- | --- |
| Look up every fed row in every branch's own index | The feed's cost would grow with the number of branches, also of those that nobody reads. |
| Hide production's row, as for an equal primary key | The branch would silently lack a row that production has. |
| Search at each query | A branch may hold 2,000,000 own rows on a shard. |
| **Join the two unique indexes, and remember the result while neither changes** | Chosen. The time grows with the own values only. |

A query searches by itself up to 100 own values. Larger tables are searched in the background, on at most a tenth of a core, so their warning
trails the rows. `branch misfits` always searches.

## Such a row blocks no merge

A merge carries no own rows, so `merge request` asks for the misfits without these. At first it did not, and told the approver that rows of production
would block a merge which then went through. `OwnUniqueValuesTest` covers the search, and `MergeRequestTest` the request.
