# The names of a long backup's indexes outgrew the catalog's heap

A lead of independent model-run testing of 70dcf0bd.

## How it showed

A folder had the 1,512,000 indexes' names of 35 days. Listing them in a heap of 64 MB, about that of the smallest catalog node, ended in `OutOfMemoryError`. Each new leader and each restore lists them.

## Cause

Each name was an object in a set and in two lists, at over 100 bytes.

## Fix

`IndexList` packs them as differences, in blocks, and unpacks one block at a time. The same listing now passes in that heap, in 12 s.

## Tests

`TimelineTest.packedNamesComeBackInOrderAndOnce`. The large listing was run once, outside a node.
