# An older index on a zone conflicted with its equal

**Found by** independent model-run testing of 3419548c. [Recording zones' rules](jdk-update-changes-what-an-index-holds.md) brought it, and no release has it.

**How it showed.** A branch had made an index on `at AT TIME ZONE 'Europe/Paris'` before the upgrade. When another merged the same index, the first had a conflict between two definitions that read the same.

**Cause.** The merge compared the recorded rules too. The limit on an index's entries had brought the same fault before.

**Fix.** Two additions are compared as they were written, and production's stays.

**Test.** `OlderIndexTest.anIndexWithoutRecordedZonesEqualsOneWithThem`, and the script.
