# Own rows broke a unique key after production changed them

Found by independent model-run testing of 70dcf0bd. A branch transaction updated some rows, and production deleted them before it committed. It and another connection then inserted their unique values again, and deleted a parent. Later DDL on the table failed with `23505`.

**Cause.** A write locked only the unique values that it changed, and no parent that it kept. The committed index was trusted to show the rest, but the feed heeds no lock.

**Fix.** A write that replaces a fed row locks and notes all its unique values, also when a new leader takes it up. The search for a parent's children on a branch adds the rows that other transactions have written (`UncommittedChildren`), and waits for their writers.
Updating two misfits can still give own rows one value, so DDL now passes own duplicates that were there before it.

**Not chosen.** Locking the kept parent is simpler, but deadlocks with a cascade where PostgreSQL does not.

**Cost.** On a branch, the first update of a row takes a lock for each unique index. Without an index on a foreign key, removing a parent waits for any large transaction that has written the children's table. Production is unchanged.

**Tests.** `FedRowsTest.anUpdatedRowKeepsItsUniqueValueAndItsParentWhenTheFeedTakesItAway`, `OwnUniqueValuesTest.stopsNoUnrelatedEditOnceAnUpdateHasMadeItAnOwnRow`, and the script of this name.
