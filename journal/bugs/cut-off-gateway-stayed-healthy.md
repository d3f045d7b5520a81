# A gateway that was cut off kept `/health` at 200

Found in the project's own records.

**How it showed.** A gateway that could reach no shard stayed in its load balancer, and each client that it got waited 20 s for an error.

**Cause.** It counted as ready from the moment that it had once read the list of users.

**Fix.** It already asked the shards for that list's version every 3 s while it had clients. It now always does, and is not ready while no shard has answered for 10 s. One shard is
enough, since a shard that is down is no reason to take every gateway out of service.

**Test.** `LoginTest.anIdleGatewaySaysWhileItIsCutOff`.
