# Three small faults of `record-migrations`

Found by independent model-run testing of 70dcf0bd, as leads.

| how it showed | cause | fix |
| --- | --- | --- |
| Two branches ran different texts of one repeatable Flyway script, and the second row overwrote the first | Equal rank and script passed for one run | Without a version, the checksum must be equal too |
| On a locked branch it recorded, and then exited 1 at every try | It went on to delete the branch's doubled rows | A locked branch is left as it is |
| A history with `"` in a name failed with "Invalid name" | JDBC's quoting refuses that | It quotes names itself |

**Test.** `MigrationToolsTest.eachTextOfARepeatableScriptIsListedAlsoFromALockedBranch`.
