# A parent's delete ignored its transaction's DDL

Found by mixing DDL and rows by hand.

**How it showed.** One transaction added a key `ON DELETE CASCADE NOT VALID` and then deleted a parent. It committed, and the children stayed.
One that dropped a cascading key or its table and then deleted a parent failed with `40001` and the advice to try again, which could never help.

**Cause.** DDL waits on the gateway until the commit, so the shards ran the delete under the old keys. A table may not be written after DDL on it for that very reason,
but a key belongs to the child, and the parent did not count as changed.

**Fix.** A write is refused with `0A000` if it, or any action that it sets off, may take a value from the parent of a key that the waiting DDL touches.
Updates of other columns still pass, and so does any write beside a new child table without rows, since migrations do both.

**Test.** `ForeignKeysTest.aParentCannotGoWhileItsKeyWaitsForTheCommit`.
