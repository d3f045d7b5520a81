# A drained node's id could not be added again

Found by independent model-run testing of 70dcf0bd.

## How it showed

`config apply` said that the new machine did not answer, since the catalog called the old address.

## Cause

An address changed only with a higher generation.

## Fix

The catalog takes a newcomer's address from the applied file, and every node takes it from the layout in which it joins. A node's own word still changes nothing, or a copy of it could take its place.

A [generated sequence](../../regressions/replicas/generated-changes-of-machines.py) then added an id that had been replaced before its drain. Its first generation must stay refused, so `config apply` now says which to give.

## Tests

`AddressBookTest`, and `regressions/replicas/drained-id-cannot-be-added-again.py`
