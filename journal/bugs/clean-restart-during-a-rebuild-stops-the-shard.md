# A clean restart during a rebuild stopped the shard

Found by independent model-run testing of 70dcf0bd.

## How it showed

While a dead node's replica was being moved, the leader restarted cleanly, and then waited to hear from the dead node.

## Cause

The successor stamps the same members anew as soon as it is asked for the move. Any new stamp voided all stop tokens, so a stop's own handover voided its token.

## Fix

A token holds while the voters and the number of the last request are the same. The number must count, since voters can leave and return. So a replica that is away just when the learner is added still loses its token.

## Tests

`AbsenceSimulationTest.aNewLeadersStampOnTheSameVotersKeepsAStopToken`, and `regressions/replicas/clean-restart-during-a-rebuild-stops-the-shard.py`
