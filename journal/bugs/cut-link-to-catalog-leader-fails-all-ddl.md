# One cut link to the catalog's leader failed all DDL

Found by independent model-run testing of 03e44ccd.

**How it showed.** Through that gateway, DDL waited 30 s and gave `40003`.

**Cause.** Only shards passed requests on to their leaders. The catalog's followers just named theirs.

**Fix.** A gateway that has failed to reach the leader which a follower names goes by way of that follower. Its first try waits up to 5 s.

**Test.** `SchemaChangesTest`.
