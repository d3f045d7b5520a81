# Django could not alter a foreign key's field twice on a branch

Found by reading, in the project's own records, and seen with Django 3.2. Adding a foreign key, filling it and making it `NOT NULL` gave `0A000`. So did any two changes to a field with a key of production's.

**Cause.** Django drops the key and adds it again around each change. A migration may not drop a key that the merge has yet to test, and a key that was added again counted as new.

**Fix.** An equal key counts as the same. A dropped one is judged at the end of its transaction, and passes if it is back over the same values. One that was added again is still not taken as deferred, since PostgreSQL checks it at once.

**Tests.** `MigrationSessionsTest.aForeignKeyMayBeDroppedAndAddedAgainAroundItsColumnsChange`, and the script of this name.
