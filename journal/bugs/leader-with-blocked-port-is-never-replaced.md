# A leader whose port was blocked was never replaced

Found by independent model-run testing of 03e44ccd.

**How it showed.** With a firewall rule on the leader's port, every statement on the shard waited 20 s and failed, and `status` showed all up.

**Cause.** To save packets, followers answer on the leader's own connection. The leader so went on hearing a majority while no gateway could reach it. The
simulated network had no notion of who opened a connection, and the fault suite's rule on time left this fault out.

**Fix.** Every 100 ms a follower sends a small message on its own connection. A leader that gets answers but no such message from a majority for 250 ms falls
silent, as a deaf one does. It takes a majority, because fewer could not elect a successor. This costs up to ten messages a second for each follower, which the
groups of two nodes send in one packet.

**Test.** `BlockedPortSimulationTest` allows a second. The random Raft simulation blocks ports too, and the rule on time in the fault suite covers "block
connections to".

**What failed.** The first version failed that test on most seeds. A silent leader still sent heartbeats for its reads, which kept its followers from standing.
