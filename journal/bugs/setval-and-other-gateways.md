# setval does not reach other gateways' blocks

**Found by** the project's own records.

**How it shows.** After inserts have begun, `setval` moves the shared counter, and another gateway goes on through the block that it holds.

**Why it stays.** It is what PostgreSQL documents for a sequence with `CACHE`: other sessions notice a `setval` only when their cached values are used up. No value is given twice, and one that meets a loaded key gets `23505`. The manual's recipe calls `setval` before the application inserts. This was reasoned from the code, and not run.
