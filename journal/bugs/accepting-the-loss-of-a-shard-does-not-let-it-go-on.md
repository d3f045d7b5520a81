# Accepting the loss of a whole shard did not let it go on

Found by independent model-run testing of 00c1ba66.

## How it showed

The manual and `status` advised `--accept-data-loss`. The shard then gave `40001` for ever.

## Cause

It starts without a schema, and took a statement's newer one for a sign that it had been deposed.

## Fix

It confirms that it leads, and gives `55000`. The advice is now to restore a backup. The shard is not given the schema: its mirror, the backup and the foreign keys all rest on what it lost.

## Tests

`regressions/replicas/emptied-shard-answers-as-if-it-had-no-rows.py` shows the wait, and `regressions/replicas/accepting-the-loss-of-a-shard-does-not-let-it-go-on.py` the error.
