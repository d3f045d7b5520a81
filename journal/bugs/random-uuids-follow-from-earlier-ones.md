# Random UUIDs followed from earlier ones

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Two values of `gen_random_uuid()` from one `INSERT` gave the other 18.

**Cause.** They came from `ThreadLocalRandom`, which scrambles a 64-bit counter in a way that can be undone. The seeds of backfills came from the same generator, as did ids that are shown to clients.

**Fix.** UUIDs come from `SecureRandom`, and so does all that a node's scheduler draws, seeds included. No report or printed schema shows a seed. `random()` keeps the fast generator, as PostgreSQL's promises no more.

**Test.** `RandomUuidTest` runs the scrambling backwards, and must find no counter.
