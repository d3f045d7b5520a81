# A moved replica of a restored shard voted without its tables

Found by independent model-run testing of 7986ff5f.

## How it showed

The new node died during its copy, and production had no leader.

## Cause

A restored shard's log is short, so the learner passed before it reached the entry that takes the tables.

## Fix

[The same as for a mirror](new-replica-votes-before-it-has-the-data.md).

## Tests

`regressions/replicas/moved-replica-of-a-restored-shard-votes-without-its-tables.py`
