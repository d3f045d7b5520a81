# Small faults of backups and restores

Found by independent model-run testing of 70dcf0bd, as [leads](../leads-of-backups.md).

| fault | fix | test |
| --- | --- | --- |
| A late put of `latest` named an index that had expired | Such a note is ignored | `TimelineTest.aLateNoteOfTheEndsBringsNoExpiredIndexBack` |
| A restore named a missing file when its time had expired meanwhile | It says that the time has expired | `RestoreChecksTest.aTimeThatExpiresMeanwhileIsNotCalledDamage` |
| A store that a rewind had closed failed a restore | It is asked again | `RestoreChecksTest.aReplicaWhoseStoreWasClosedIsAskedAgain` |
| Each failed read of a base counted towards the 30 failures that end a restore | Its pieces are read with the log's patience | none |
| A folder whose sync failed was never synced | It is removed, so the repeat makes it again | `DurableFilesTest.aFolderWhoseSyncFailedIsSyncedByTheRepeat` |
| Pages that waited for the store were in no memory account | They are charged to that of the clients | `BuffersTest.pagesThatPileUpAreChargedToTheClientsAccountAsFarAsItHasRoom` |
