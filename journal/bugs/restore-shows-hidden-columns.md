# A restored schema showed the columns kept for a revert

**Found** by a model, before any release, by comparing `anabranch schema` before a backup and after its restore. The rows were equal, and the drill had passed, since it compared only rows.

**Symptom.** If a merge could still be reverted at the restored moment, the schema listed its hidden columns, with a NUL in their names.

**Cause.** A restore takes the schema from the shards that rebuilt the tables. Theirs has the hidden columns, and the catalog's must not.

**Fix.** The catalog takes it without them, and the restore keeps the shards' own until they have opened their tables.

**Test.** `RestoredSchemaTest`.
