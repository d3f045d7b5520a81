# A restore gave an exact clone's rows

Found in the project's own records, as what [an earlier fix](exact-clone-spoils-the-backup.md) left, and by a model-run review.

## How it showed

A clone with the original's host names, machine ids and folders ran while that was down. Its times restored its rows, with nothing said, also after the original was back. By reading, two clones that began together wrote the same log files over each other, and a restore did not notice a log that fitted the base but not the index.

## Cause

Every put overwrote, and writers found each other only by looking, so two could both pass. Nothing in the store said whose history a time was of.

## Fix

- **Turns.** Before a round adds to a run's log, its writer creates `turns/N`, with `If-None-Match: *` or a hard link. The turn says how far the round takes each log. A loser sends nothing. It waits, and ceases if the winner goes on.
- **Taking over.** A new writer goes on with a run only if its own logs pass through the last turn's ends, which bound whatever the last writer may still send. That replaces the search for log files that no index names, which missed those that were on their way. The search [stays until there are turns](backup-goes-on-in-a-mixed-log.md).
- **Abandoned times.** A turn carries a number from its writer's catalog, which no other history gives. If the logs do not pass, the last turns whose number this catalog never gave are noted in `abandoned/`. A restore refuses them without `--abandoned`, much as PostgreSQL recovers along the latest timeline unless it is told otherwise.
  The first draft missed a clone from older disks. That abandons the original's times, and its own log, with no write, is a beginning of the original's and passes. So another catalog's new run counts too, and a cluster that returns takes back the notes on its own turns.
- **No overwriting.** The label and the log files are also created only if their name is free. Other names follow from their content or from such a number, but for `latest`.
- **A restore** follows the log to the end of the moment's index, and compares the checksums. Indexes of every release have them.

| option | verdict |
| --- | --- |
| `If-Match` on `latest` | A folder has no such operation without locks, and the loser's log and index would be in the store by then. |
| Create log files only if free, and nothing more | Names hold the first and last position, so two histories rarely meet on one name. |
| A turn after the log, which holds the index | The loser's log files would still overlap the winner's, and a restore would have to choose among them by content. |
| Tell the clone by its machine | The script's clone is the original's own folders, and its original a copy of them. |

SeaweedFS 4.18 gave one winner in each of 20 races of eight writers. The mock in `regressions/s3.py` ignored the header, and now heeds it.

## Cost

One more small put in each round, and one more listing at a change of leader. Turns expire with their indexes.

## What remains

- A clone that runs while the original is down is, in every observable way, the original before it is put back. So it is not refused, its times restore until the original returns, and whoever wrote last counts as the original. For the same reason the lost times of a cluster that really was put back need the flag too.
- A clone of a running machine with its memory has the original's own number. It cannot mix its log in, but its times are not marked.
- Times that were saved before `upgrade finish` have no turn, and are never marked. A server that ignores the header excludes nobody. In both cases the checks of a restore still refuse a mixed log.

## Tests

`ArchiverTest.aRunGetsNoMoreLogOnceACloneHasTakenItsTurn`, `theTimesOfEveryLeaderOfACloneAreAbandonedAndNoOthers`, `theOriginalTakesBackWhatACloneFromOlderDisksAbandoned` and `soundFilesOfTwoHistoriesDoNotPassForOneBackup`, `ObjectStoreTest`, `BackupLifeTest.aClusterThatIsPutBackSpoilsNoEarlierTime`, and the script.
