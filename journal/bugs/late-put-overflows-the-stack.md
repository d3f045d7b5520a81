# A put that timed out could overflow the stack

## How it showed

`S3StoreTest` failed once in CI, with a `StackOverflowError` in place of the timeout. A sender would have got that error in place of an `IOException`.
Limits of under 400 ms never showed it. Forty puts at once, of uneven sizes, each blocked for 2.5 s, showed it within 905 tries.

## Cause

0.5.0 ended [a blocked put](put-to-a-store-that-stops-reading-never-ends.md) by interrupting a virtual thread. The JDK then closes the TLS socket, which writes an alert.
If the socket's buffer has no room even for that, this write is interrupted too, and closes the socket again, without end.

## Fix

The SDK's Apache client replaces `HttpURLConnection` and the virtual thread. It aborts the socket below TLS, and writes nothing.

## Tests

`S3StoreTest`, and the trial above, which then ran 2,000 puts without it.
