# asyncpg cannot prepare a statement with an enum

**Found by** independent model-run testing of b66318f8.

**How it shows.** A statement with an enum as a parameter or a result gets `0A000`: `configuration parameter "jit" is not supported`. PostgreSQL runs it.

**Cause.** asyncpg looks up each type that it does not know. It turns `jit` off, and then runs a query with `WITH RECURSIVE`.

**What was tried.** That query, sent by itself, gets `0A000` for `RECURSIVE`, so accepting the setting would only move the error. Recursive queries are a feature that the manual never offered.

**Left as it is.** The manual's line on asyncpg gives the way around it, which was tried with the driver: `status::text` and `$1::text::status`.

**Fixed later.** Once recursive queries ran, the driver recursed without end, for arrays too. The lookup's own result has `array_agg(atttypid)`, which was `int4[]` here. asyncpg knows only `oid[]`, so it looked that type up first. `atttypid` is now an `oid`. Newer drivers [still failed](current-asyncpg-fails-at-any-array-or-enum.md).
