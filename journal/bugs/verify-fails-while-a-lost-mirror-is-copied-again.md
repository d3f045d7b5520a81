# `branch verify` failed while a lost mirror was copied again

Found by seed 5 of `ArrivingTablesSimulationTest`, once [followers took snapshots](../filling-from-the-leader.md) and its timing changed.

## How it showed

A verification waited for tables that were still to come, and the only replica with the seed lost its disk. The command failed with "the only copy of a shard's mirror was lost", though the shard was taking a new seed by itself.

## Cause and fix

The verifier threw the error that statements get and the gateway retries, but nothing retried it. It now waits for the new copy, as it does for a build. A branch that needs a rebase is still refused.
