# A restore could fail at a passing error, or by a deposed leader

Found in the project's own records. All three were reasoned, and none was seen.

## How it showed

One failed read by the catalog ended a restore, and one by a replica began its replay again. A paused leader of the catalog could resend an earlier restore's order, which discards the staged tables. And a restored catalog forgot which merges its source had lost.

## Cause

Nothing repeated a single read, a replica took any order, and a backup's records lacked that mark.

## Fix

A read is tried six times. A replica refuses an earlier restore than the latest that it has seen since it started. The mark is saved from `upgrade finish` on.

## Tests

`PatientReadsTest`, and `FaultyStoreTest` for the order. None holds the mark.
