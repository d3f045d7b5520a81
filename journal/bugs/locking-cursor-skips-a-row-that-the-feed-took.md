# On a live branch, a locking cursor skips a row that production deleted

**Found by** the story simulation, at seeds 1147 and 1177.

**How it shows.** A transaction on a branch opens a `FOR UPDATE` cursor and writes any row of its table. Production then deletes or moves a row that is not fetched yet. The cursor leaves that row out, with no error.

**Cause.** To learn which rows its transaction had changed, the gateway asked the shard for the unchanged ones, and skipped the rest. That assumed that nobody else can remove a locked row. No lock holds up the feed.

**Fix.** The shard answers with the keys that the transaction has written, from its writes alone, and reads no row. `FedRowsTest` holds it.
