# Finishing an upgrade passed over a node

Found by independent model-run testing of 70dcf0bd.

## How it showed

`upgrade finish` exited 0 while a node ran 0.3.0, or was down.

## Cause

The nodes were checked only if the version was to rise.

## Fix

They are always checked. `upgrade status` still says `finished` when the version is the newest, whoever is down.

## Tests

None is kept. With a gateway killed, the command exited 3 on real processes. The report's script needs a built 0.3.0, and was not run.
