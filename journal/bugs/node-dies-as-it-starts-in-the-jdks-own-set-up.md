# A node dies as it starts, inside the JDK's own set-up

**Found by** a full check, once in some thousands of starts of a node. No data was at risk.

**Symptom.** `up` failed, and the node's log held `InternalError: Concurrent loadSpecies`.

**Cause.** Nodes ran with `-Djava.util.secureRandomSeed=true`, and the entry point starts two threads at once. When threads collide in a
`ConcurrentHashMap`, it initializes `ThreadLocalRandom`. With that flag this loads the security providers, which use lambdas. So a collision inside the
JDK's set-up of its first lambda enters that set-up again on the same thread. The error's name misleads: the second entry is no other thread's.

**Fix.** The flag is gone. Keys, tokens and seeds have come from `SecureRandom` since [UUIDs were mended](random-uuids-follow-from-earlier-ones.md),
so it only seeded `random()`, which promises no secrecy.

**Test.** None in the suite, since the race is too rare. A program whose four threads each link a first lambda was started 1,500 times under ZGC.
With the flag it printed that error six times; without it, nothing failed.
