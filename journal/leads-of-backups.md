# Leads on backups, disks and clocks

What became of the suspicions that testing of 70dcf0bd left. "Read" means that nothing was run.

| lead | outcome |
| --- | --- |
| The names of all indexes fill the catalog's heap | [Fixed](bugs/long-backup-outgrows-the-catalogs-heap.md) |
| A put has no time limit once the store stops reading | [Fixed](bugs/put-to-a-store-that-stops-reading-never-ends.md) |
| A base and a log that do not chain | One way to that is [fixed](bugs/exact-clone-spoils-the-backup.md). `verify` [now follows the chain](bugs/verify-passes-files-that-do-not-fit.md) |
| A store that changes its state is called "another cluster" | Now a gap, from which the backup goes on: `ArchiverTest.anIndexWhoseWriterIsGoneIsAGapAndTheBackupGoesOn` |
| A late put of `latest` names an index that has expired | Such a note is now ignored, as is one that a sweep overtakes during the listing: `TimelineTest.aLateNoteOfTheEndsBringsNoExpiredIndexBack` |
| A sweep beside a restore | The restore failed by naming a missing file, and left the cluster empty. It now says that the time has expired: `RestoreChecksTest.aTimeThatExpiresMeanwhileIsNotCalledDamage`. Holding the sweep would need the restoring cluster to write to the backup, which it must not |
| A store that a rewind closes fails a restore | It is asked again: `RestoreChecksTest.aReplicaWhoseStoreWasClosedIsAskedAgain` |
| 30 failures in all end a restore | A base's pieces are now read with the same patience as the log, so one failed read no longer counts. Read |
| `restore` after it has finished does not say so | The refusal now names the location and the time |
| A folder whose sync failed is never synced | It is removed, so the repeat makes it again: `DurableFilesTest.aFolderWhoseSyncFailedIsSyncedByTheRepeat` |
| A new leader with a fast clock forgets receipts | Read: it first forgets any after leading for 60 s, and a gateway repeats a write for 20 |
| A backup's buffers are in no account | While more than one page is on its way, they are charged to the node's account for clients, up to an eighth of the heap and never into the share of small work. So beside a slow store, large work gets `53200` that much sooner. A lone page is not charged, or one large row on its way would refuse the next |
| Listings of over 1,000 keys on SeaweedFS | `ObjectStoreTest.aBucket` lists 1,009, and by part of a name |
| A store that fails at each call | `FaultyStoreTest` fails, delays, fills, unmounts and rolls back. CI strikes every 19th call, and `-Dstride=1` all |
