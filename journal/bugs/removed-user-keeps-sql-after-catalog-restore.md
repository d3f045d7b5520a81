# After a catalog was restored, `user remove` revoked nothing

Found by independent model-run testing of 03e44ccd.

**How it showed.** `user remove` and `user token` exited 0, and both old passwords still wrote to production.

**Cause.** Shards ignore a list of users whose version is not above theirs, and the restored catalog was counting through old versions again.

**Fix.** The catalog [finds that it is older than production](older-catalog-gives-production-two-tables-of-one-name.md), and refuses both commands.

**Test.** `RestoreTest.aCatalogThatIsOlderThanProductionChangesNothing` covers the refusal, for a catalog that lacks a schema change. Only the script covers one
that lacks changes of users alone.
