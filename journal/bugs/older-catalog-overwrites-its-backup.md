# A cluster that was put back overwrote its backup

**Found** by a model, before any release, by putting every node's folder back from a cold copy while a backup ran.

**Symptom.** `backup status` failed with an internal error. The new base had taken the number of one in the store, on which the times since the copy depend.

**Cause.** Bases and runs are named by the catalog's counter, which had gone back with the catalog. Expiry also takes a lower number for an older file.

**Fix.** Each leader first moves the counter past the newest base in the store. That alone would miss a run whose base was never finished, so the numbers are also [orders](../one-history.md), which no other history gives.

**Test.** `BackupLifeTest`.
