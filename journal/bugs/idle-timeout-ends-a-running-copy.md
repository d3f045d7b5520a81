# The idle timeout ended a running COPY

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** With `idle_in_transaction_session_timeout` set, a `COPY` whose source paused lost its connection.

**Cause.** The limit was the socket's read timeout, and stayed on while a statement ran.

**Fix.** It is set only for the wait between messages.

**Test.** `CopyInputTest.aCopyThatWaitsForItsSourceIsNotIdle`, which also checks that the limit still ends an idle session.
