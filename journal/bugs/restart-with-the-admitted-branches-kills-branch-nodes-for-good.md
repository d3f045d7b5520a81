# A branch node with all admitted branches did not start again

Found by independent model-run testing of 9256e403.

## How it showed

56 idle branches of 100 empty tables ran on a node of 768MB with 4 shards. After a clean stop it ran out of heap at each start.

## Cause

Trees that a process had made shared their layouts and types with the schema. A start decoded each tree's definition, and each branch's tables, on its own.
`BranchRoom` was fitted to the first case. It also counted nothing for a pause, and for an altered table only the columns that it gained.

## Fix

- Equal tables, layouts, mappings, enums, index parts and conditions decode to one object in a process (`@Shared`). The store and `BaseTable` keep new definitions in that form too, so a start needs about what the running node did.
- The store counts the users of its spaces in sorted maps, which took 600 bytes off such a table.
- `BranchRoom` weighs every branch as held, charges a shared definition once, and charges an altered table for its definitions and its copy. It compares a branch's whole edits before and after, so a second edit of one table is not charged twice.

The weights come from class histograms of a node with 4 shards and 6 branches of 100 tables, each with 20 columns and an index. For one table, branch and shard:

| State | Live heap |
| --- | --- |
| Idle | 3.7 KB |
| Written, paused, and started again | 6.5 KB |
| Also altered twice, paused, and started again | about 20 KB |

We expected sharing to raise the number of branches. For such tables it paid only for the pause that had not been counted; wide tables gain. What is left is three spaces for each
tree, and their entries in maps. Making trees at their first write would remove that, and changes what logged commands do, so it was not tried.

## Tests

`ManyTreesTest.equalDefinitionsAreKeptOnceAtWorkAndAfterAStart`, the catalog's `BranchTest.branchesShareTheDefinitionsOfTablesUntilTheyAlterThem`, and the script of this name.
