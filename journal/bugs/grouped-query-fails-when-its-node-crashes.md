# A grouped query failed when its node crashed

**Found by** independent model-run testing of 3419548c.

**How it showed.** At REPEATABLE READ, a `SELECT DISTINCT` of several pages got `40001` when its shard's leader was killed, before any row had been sent.

**Cause.** A scan that groups cannot go on elsewhere, since its rows depend on where its pages end. And the gateway ran a statement again only outside a transaction block.

**Fix.** `PlanRunner` runs any query again that takes no locks and loses its scan before its first row.

**Test.** The script, which `./check` runs.

**Left.** Groups that are read after the first row was sent, as in a later part of a `UNION ALL`, still give `40001`.

**It came back** with the algebra, whose `DISTINCT` gave each row as it first came, so that a row had been sent before the crash. The script caught it. A `DISTINCT` that shards help with now reads them to the end first.
