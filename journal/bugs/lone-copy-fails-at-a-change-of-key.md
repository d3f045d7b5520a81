# A lone `COPY` fails when a merge changes its table's key

**Found by:** The project's own records: only an open transaction should get `40001` from a merge.

**How it shows.** A `COPY` under way gets `40001` and stores nothing, though its rows fit the new key.

**Cause.** A swap translates a transaction's writes, but not its locks on keys that no longer exist. The gateway keeps a lone `COPY`'s rows for a change of leader, in the layout of the old schema.

**Not fixed, and not tried.** The gateway would have to begin again and translate what it has kept. The script is expected to fail.
