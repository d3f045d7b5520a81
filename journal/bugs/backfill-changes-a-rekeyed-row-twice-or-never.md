# A backfill changed a row with a new key twice, or never

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** While `SET amount = amount * 100` waited in the middle of a table, a client moved row 1 to the end and row 1000 to the start. They ended at 70000 and 7, and the command exited 0. The manual admitted it.

**Cause.** A backfill knew only its place in the order of keys. A commit logs a new key as a delete and an insert, so nothing that lasts told it from those.

**Fix.** Each shard keeps a *key mark* for a table that a backfill has asked about. A statement that gives a row another key there logs `MarkKeys`, ahead of its commit. A row from another shard is marked where it arrives, so a batch asks only its own shard, after its write and before its commit.
`Pass.review` compares all marks before it calls the backfill finished. If they differ it exits 3, or passes the table again if the statement plainly leaves out the rows that are done. It needs version 6.

**Test.** `BackfillTest.aRowWithANewKeyIsChangedNeitherTwiceNorNever`, in place of a test that asserted the old behaviour.

**What failed, and what is left.** These were thought through and dropped:

| idea | why not |
| --- | --- |
| Refuse new keys while a backfill is unfinished | A forgotten backfill would fail production's writes for good |
| Mark at the commit | A new leader does not know which of its inherited transactions moved rows. Counting them all would stop a backfill at nearly every failover |
| Mark where the row leaves | Every batch would have to ask all shards |
| Pass again whenever no `SET` reads its own column | `SET token = gen_random_uuid()` would change a row twice |

Marking at the statement has two costs. A change of key that is rolled back counts too, and a pass must wait for open transactions whose mark came before its own first reading.
At first backups did not hold the marks, which was [a bug of its own](backfill-loses-its-place-at-a-restore.md).
