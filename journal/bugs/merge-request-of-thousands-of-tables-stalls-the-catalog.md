# A merge request of thousands of tables stalled the catalog

Found while measuring [merges of thousands of tables](merge-of-thousands-of-tables-holds-writes.md).

## How it showed

For a branch that had created 6,000 tables, `merge request`, `approve` and `apply` each ended after 31 s with "the catalog is unavailable". With 3,000 tables, the first two took 3 and 6 s.

## Cause

Every look at a merge works out its diff again, and two parts of that were quadratic: `NameClashes` searched the schema for each table, and `Approvals` searched the list of approved statements for each statement.
The command line's retries then piled up on the catalog. We had suspected its elections, but the leader never changed in this run.

## Fix

The first is given its table, and the second a set. With 6,000 tables the two commands take 1.5 s each, and with 12,000 under 3 s.

## Test

The script of this name.
