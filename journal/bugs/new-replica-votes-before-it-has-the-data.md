# A new replica voted before it had the data

Found by independent model-run testing of 70dcf0bd.

## How it showed

A branch shard's learner became a voter with none of the mirror. When its node died, the shard was down, though the old node had everything.

## Cause

A learner could be 10,000 entries behind. With a short log it passed before it reached the entry that needs the copy, and so still called itself ready.

## Fix

It must have applied all that the leader had when it was asked for the move, for 300 ms. The wait is there because a replica counts its unfinished work up to 100 ms after the entry that brings it. Each move takes that much longer.

## Tests

`AbsenceSimulationTest.aLearnerThatAppliesNothingGetsNoVote`, and `regressions/replicas/new-replica-votes-before-it-has-the-data.py`
