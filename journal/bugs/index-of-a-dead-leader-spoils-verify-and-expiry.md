# A dead leader's late index spoiled the backup

Found by independent model-run testing of 70dcf0bd.

## How it showed

A new base's first index arrived after the next leader had resumed. `backup verify` then found that base's pieces missing.

## Cause

The sweep deleted the pieces of a generation that it did not know, and kept its index.

## Fix

Such a generation [stays until it expires](failed-stat-deletes-a-kept-base.md). Its age counts from the last index of the generation before it, so that it does not expire that one early.

## Tests

`SweepTest.aGenerationWhoseIndexesWereOverlookedKeepsItsBase`, and `regressions/backups/index-of-a-dead-leader-spoils-verify-and-expiry.py`
