# A put to a store that had stopped reading never ended

A lead of independent model-run testing of 70dcf0bd.

## How it showed

A TLS server invited the body and read no more. The put outlasted its time limit, here 4 s, until the test gave up after 20. A sender would have kept its buffer, and sent nothing more.

## Cause

The client ends a late call by an interrupt, which a blocked write ignores, and by closing the socket, which with TLS waits for that write.

## Fix

The store uses the SDK's default HTTP client, Apache's, which aborts the socket below TLS.

0.5.0 ran each put on a virtual thread instead, whose write heeds the interrupt. That [could overflow the stack](late-put-overflows-the-stack.md).

## Tests

`S3StoreTest`, which failed before
