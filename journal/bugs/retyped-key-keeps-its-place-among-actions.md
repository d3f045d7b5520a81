# A foreign key kept its place among the actions when its column got a new type

**Found by:** The project's own records.

**How it showed.** A child had a cascading key and a later plain one to the same parent. After `ALTER TYPE` of the first key's column, PostgreSQL refuses the parent's delete, and it passed here.

**Cause.** Keys acted in the order of their ids. PostgreSQL makes a retyped key anew, so that it acts last.

**Fix.** From version 7 such a key stores the id that it would have had, and acts in that turn. It does so only if the order among its parent's keys changes, so that widening a parent's key seldom alters its children.
A merge takes the turn of the side that changed it, or production's if both did. A new turn is no conflict with a drop, and a revert takes it back.

**Tried first.** A new id gave PostgreSQL's answer, with no new field. But a merge knows a key by its id, so a branch that had widened the column conflicted with production's renaming of the key. By reading, it would also have brought back a key that production had dropped.

**Test.** `ForeignKeysTest.aKeyActsLastOnceItsColumnHasANewType`, across a branch, a merge and a revert, and the script.
