# RESTRICT passes a child that a later part of its statement inserts

**Found by:** The project's own records. It is open.

**How it shows.** A `WITH` deletes a parent, inserts it again and gives it a child. PostgreSQL gives `23503`. Here it passes, and leaves no orphan.

**Cause.** `RESTRICT` looks for children when the delete ends, and not when the statement does.

**Tried.** Looking again at the statement's end gave `23503` for one parent. With 6,000 it passed again, since past 4,096 a key's waiting checks become a search for orphans. It also makes every delete of several steps look twice, so it was left out.

**Test.** The script shows it.
