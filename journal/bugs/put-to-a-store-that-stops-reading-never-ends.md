# A put to a store that had stopped reading never ended

A lead of independent model-run testing of 70dcf0bd.

## How it showed

A TLS server invited the body and read no more. The put outlasted its time limit, here 4 s, until the test gave up after 20. A sender would have kept its buffer, and sent nothing more.

## Cause

The client ends a late call by an interrupt, which a blocked write ignores, and by closing the socket, which with TLS waits for that write.

## Fix

Each put runs on a virtual thread, whose write heeds the interrupt.

## Tests

`S3StoreTest`, which failed before
