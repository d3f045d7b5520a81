# `backup verify` passed files that do not fit together

Found in the project's own records.

**How it showed.** A store was given the log files of a copy of itself, in which a copy of the cluster had gone another way. `backup verify` found nothing.

**Cause.** Each file's checksum covers only its own name and content. The chain of checksums from a base through its log was followed only by a restore.

**Fix.** `verify` follows that chain with the restore's own code, `SavedLog`, and compares its end with the last index of each generation. The second check finds a log that fits the base, but is not the one whose moments the indexes name. No format changes, so backups of 0.4.0 are checked too.

**What stayed.** A restore made only the first check, and could give the other copy's rows. [It now makes both](exact-clones-times-restore-its-rows.md).

**Cost.** One more checksum of each entry that `verify` reads.

**Tests.** `ArchiverTest.soundFilesOfTwoHistoriesDoNotPassForOneBackup`, and the script.
