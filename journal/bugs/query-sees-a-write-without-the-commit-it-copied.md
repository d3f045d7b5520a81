# A query saw a write, but not the commit from which it was copied

**Found by** independent model-run testing of 3419548c.

**How it showed.** With three gateways and no fault, a connection read `a = 1` and wrote it into `b` on another shard. A slow report then gave `b = 1` and `a = 0`.

**Cause.** A read of one shard at an instant shows each transaction that had prepared there, whatever stamp it then gets. Its answer gave the gateway only the instant's stamp, so the gateway's next commit could get a lower one than what it had shown. That held for queries with subqueries since 0.2.0, and for every long query of one shard since those [keep their instant](streaming-query-fails-when-its-node-crashes.md).

**Fix.** The answer also gives the highest stamp that it may show. One number cannot serve for both, since later reads of the statement must stay at the instant. Writes that read never use such an instant.

**Test.** `CommitProtocolTest.aWriteFollowsAPreparedCommitThatItsConnectionHasRead`, which fails without the fix, and the script.
