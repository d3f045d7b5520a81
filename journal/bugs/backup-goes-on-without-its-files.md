# A backup went on without its files

**Found** by a model, before any release, by reading the code and then emptying a running backup's folder.

**Symptom.** The status said that there was no backup there. `backup start` then succeeded, and the status offered all the old times and new ones. None could be restored.

**Cause.** `start` labelled the empty location anew. The label was all that the running backup checked, so it went on adding log to a base that was gone.

**Fix.** `start` writes no label for a backup that is running. It says to bring the files back, or to stop first.

**Test.** `BackupLifeTest`.
