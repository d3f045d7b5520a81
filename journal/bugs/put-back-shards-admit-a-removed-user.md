# Shards that were put back admitted a removed user while the catalog was down

Found in the project's own records, as what [an earlier fix](removed-user-logs-in-after-production-is-put-back.md) left.

**Cause.** A gateway forgot its users with everything else, since a cluster that is put back whole has the users of then.

**Fix.** From version 6 a gateway keeps a hash of each user of the newest list that it has seen, in its file `users`. While the shards have an older list, only those on both get in. It forgets its own once the catalog says that it has no newer one than the shards.

**What stays.** A gateway that was down since the removal, or has a new disk, knows nothing of it.

**Tests.** `NewestUsersTest`, and the script.
