# An older catalog passed its check if production was down at first

Found in the project's own records.

**How it showed.** By reading. With no shard answering, the check found nothing, and commands went ahead. Each raises the counters that the check compares, so a few changes of users
could hide for good that the catalog was old, and publish its old users.

**Fix.** A new leader takes no command, and drives and publishes nothing, until at least one shard of production has answered. Clients try again meanwhile. The cost is that
branches' DDL and changes of users wait if the catalog changes its leader while all of production is down.

**Test.** `RestoreTest.anOlderCatalogChangesNothingWhileProductionIsDownEither`.
