# RESTRICT passed a child that a later part of its statement inserted

**Found by:** The project's own records.

**How it showed.** A `WITH` deleted a parent, inserted it again and gave it a child. PostgreSQL gives `23503`, and it passed here. It left no orphan.

**Cause.** A shard looked for children at the end of each step, and put off only the checks that failed. PostgreSQL looks when the whole statement ends.

**Tried first.** Looking again at the statement's end gave `23503` for one parent. With 6,000 it passed again, since past 4,096 a key's waiting checks become a search for orphans. It also made every delete of several steps look twice.

**Fix.** The gateway knows whether a later part writes the child table of such a key. It then tells the shards, from version 7, to hold `RESTRICT` for the statement's end, as they hold a table's actions on itself.
Holding it in every statement of several steps would have needed no new field. But held duties take memory for each parent and do not outlive a leader, so every large joined delete would have paid.

**Test.** The end of `foreign-keys.sql` in `StatementsMatchPostgresTest`, and the script.
