# One cut link between a gateway and a leader failed long reads

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** Small reads and writes went by way of a follower, but a query of several pages got `40001` after 7 s, and a `REPEATABLE READ` transaction that idled for 5 s got `72000`.

**Cause.** `Fetch`, `KeepCursors` and `KeepStamps` are meant for certain replicas, and went straight to them. So the leader dropped the cursor and the instant, and the resumed query went to that same leader.

**Fix.** `Route.send` gives such a request the leader's present way, if it is for the leader. The catalog's questions to all replicas go the same way.
Taking a known detour would not be enough: only calls in flight looked for one, and an idle transaction has none. So a send that is slow, fails or takes a detour checks the way too.

**Cost.** One timer for each such request to a leader. A page that was under way when the link was cut is asked for again only after its timeout of about 7 s.

**Test.** `RouterTest.requestsForOneReplicaFindAndTakeTheDetour` fails without the fix. [The script](../../regressions/writes/cut-link-to-a-leader-fails-long-reads.py) passes, and so did a copy that idles for 12 s after the cut.

**Not tried.** A cut in the middle of a query. The finder once saw three queries hang for 45 s beside a busy `REPEATABLE READ` transaction, which was not repeated or traced.
