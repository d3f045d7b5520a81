# An index hid a visible row from queries

Found by independent model-run testing of 70dcf0bd. With an index on `(account, (ref::int))`, a fed row with the ref `12a` showed in the table, and `WHERE account = 7` did not find or delete it.

**Cause.** A row on which an index's expression fails has no entry, and plans took the index to be whole.

**Fix.** The branch's reader joins an index's entries with its misfits, each placed where it would stand: at any length, and with NULL for a later part that fails (`UnindexedRows`). A lookup of one whole value needs none of them. The misfits are read at each such scan, so past 20,000 of them or 16 MB of entries it fails with `54000`.

**A first try mended only queries.** A write looks again at whether its locked row is in the index's range, and found no entry. It now asks for the same place.

**Not chosen.** Planning without such an index needs every gateway to know of each shard's misfits, which the feed changes at any time.

**What stays.** A row on which the first part or the predicate fails is still left out. A query that uses the index computes that expression, so without the index it would fail on the row. If none of an index's first 20,000 misfits has a place, later ones are not looked at.

**Tests.** `UnfitRowsTest.anIndexGivesTheRowsOnWhichALaterPartFails`, and the script of this name.
