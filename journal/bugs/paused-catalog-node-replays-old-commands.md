# A paused catalog node ran finished commands again as it woke

Found by independent model-run testing of 03e44ccd. A follower was paused. Three commands each waited 3 s on it, went on to another node, and exited 0. Their first copies stayed in its sockets.
When it woke it forwarded them: a later `DROP COLUMN` was approved, a user got back the role of administrator, and a token that had been printed stopped working.

**Cause.** The first two are [a repeated request that runs again](repeated-idempotency-key-runs-again.md). Receipts leave three gaps:

- A repeated request for a token must give a new one, and the late copy looks like a repeat.
- A command that was refused leaves no receipt. So a late copy of an approval that found no open merge would approve the next.
- Receipts turn over after 2,000 commands, and a pause can be longer.

**Fix.** The client numbers the copies that it has sent, in `Idempotency-Attempt`. The leader logs any number above 1 before it runs that copy, and a copy with a lower number is refused in the write that would have had its effect.
These numbers have their own 2,000 places. A connection that was never accepted is not counted, so a paused node adds no more of them than its sockets hold.

A deadline in the request was considered, and would have compared the clocks of two machines. A node cannot tell how long a request has lain in its socket.

**What stays.** A client that sends no such header has only the receipts. A command that no node answered has an unknown outcome, and may still run.

**Cost.** One more log entry for a command that was sent again, and a trailing field in the catalog's state.

**Test.** `RepeatedRequestTest.aCopyThatASilentReplicaHeldDoesNothingWhenItArrives`.
