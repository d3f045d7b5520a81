# A cursor on the catalogs showed later DDL

**Found by:** Independent model-run testing of a89127c9.

**How it showed.** A cursor over `pg_class` that also called `nextval` listed a table which was created after its `DECLARE`.

**Cause.** A statement read the schema when it first opened a catalog. A cursor with effects opens nothing before its first fetch.
The call was only one way to be late: the second half of a `UNION ALL` was another, and a portal on the catalogs alone did not start at `Bind` at all.

**Fix.** A plan knows whether it names a catalog that shows the schema. Its cursor or portal then takes the schema as it starts. Views of the present, such as `pg_locks` and `pg_settings`, still need no shard.

**Test.** The conversation "A cursor on the catalogs shows no later DDL" in `ConversationsMatchPostgresTest`, and the script.
