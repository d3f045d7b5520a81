# A command failed when a branch replica closed under its question

**Found by:** The cluster simulation, at seed 510 of 59e5225b. It has not been seen on real processes.

**How it showed.** `merge approve` failed with "the replica's data was closed during the read". A restart must cost only time.

**Cause.** A reader that outlives its store gets `40001`, on which a gateway runs its statement again. The catalog passed it to the user as a final failure.

**Fix.** The API answers 503 for it, on which clients send the request again.

**Test.** `FailoverTest.aCommandOutlivesAReplicaThatClosesUnderItsQuestion`, which fails without the fix. At first there was only the seed, which later changes give other events.
