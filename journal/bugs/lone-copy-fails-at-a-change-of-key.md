# A lone `COPY` failed when a merge changes its table's key

**Found by:** The project's own records: only an open transaction should get `40001` from a merge.

**How it shows.** A `COPY` under way gets `40001` and stores nothing, though its rows fit the new key.

**Cause.** A swap translates a transaction's writes, but not its locks on keys that no longer exist. The gateway keeps a lone `COPY`'s rows for a change of leader, in the layout of the old schema.

**Fix.** A lone `COPY` that gets `40001` starts over if the schema has changed since its last try. The shards already translate rows that arrive after a swap, and lock them by their new keys.
One whose rows do not fit is sent once more before it fails.

**Test.** The script, which is in the checks.
