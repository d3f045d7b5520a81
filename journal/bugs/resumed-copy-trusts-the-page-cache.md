# A resumed copy could accept a file that was bad on disk

Found by a model-run reading of a7eaf504. It was not seen on a real disk.

**Cause.** When a sync fails, Linux marks the pages clean and keeps them. `FolderFetch` resumed by checking its draft against the source, read those pages, and wrote nothing. The next sync had nothing to do, and succeeded.

**Fix.** It writes and syncs each piece that it keeps. Deleting the draft on a failure would not do, since the process may die first and the cache outlives it.

`DurableFiles.write` also left a draft at each failure, and now deletes it. A crash in the middle of one still leaves that one.

**Tests.** `FileTransferTest.aDraftThatReadsRightIsStillWrittenAgain`, `DurableFilesTest`.
