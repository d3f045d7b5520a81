# A removed user finished a login that they had begun before

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** A client held back SCRAM's last message. Ten seconds after `user remove` had returned, it sent that, was let in and committed an `INSERT`.

**Cause.** `Connection.logIn` read the verifier once, before an exchange whose pace the client sets. The periodic check of sessions passes over a connection that has not logged in, and comes only every 3 s.

**Fix.** The verifier is read again after the proof, and must be the same. That covers a replaced token and a lost role too. A login costs one more small request to a shard.

**Test.** `regressions/access/removed-user-finishes-a-held-login.py`, which `./check` runs.

**What failed, and what is left.** Comparing with the gateway's cached list would have saved the request, but that list can be 3 s old.
