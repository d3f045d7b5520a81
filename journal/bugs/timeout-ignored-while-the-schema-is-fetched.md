# A timeout was ignored while the gateway asked for the schema

**Found by** independent model-run testing of 3419548c.

**How it showed.** With the shards silent and `statement_timeout` at 1 s, queries of the catalogs, `COPY FROM`, DDL, a query of an unknown table and `anabranch_positions()` each took 20 s and gave `57P03`.

**Cause.** The [first fix](statement-timeout-ignored-while-shard-is-silent.md) covered the waits of a connection's own statements on the shards. The schema and the positions were asked through the client that all connections share, which knows of no cancel.

**Fix.** A connection asks for both itself. With more than three shards, a cancel can still wait for the first second, after which all shards are asked.

**Test.** `CommitProtocolTest.aCancelEndsTheWaitForTheSchemaOrThePositions`, and the script, which failed before and shows that each kind of statement goes that way.
