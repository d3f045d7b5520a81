# An added column refused a branch of the past

Found by independent model-run testing of 70dcf0bd.

## How it showed

A row was deleted, and a column was added whose expression fails on it. A branch from before the delete was refused.

## Cause

Each old row went through the merge's whole mapping, and any error counted as a narrowed type.

## Fix

Such a row gets NULL in the columns that the moment does not need. A column is needed if the moment has it, or a later merge makes a needed one from it.

## Tests

`PastBranchTest.itShowsTheSchemaOfThenAndCanGoOnFromThere`, and `regressions/backups/added-column-refuses-the-past.py`
