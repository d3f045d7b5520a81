# Small faults of nodes and commands

Found by independent model-run testing of 70dcf0bd, as leads about [merges](../leads-of-merges.md), [writes](../leads-of-writes.md) and [machines](../leads-of-machines.md).

| fault | fix | test |
| --- | --- | --- |
| Deeply nested TOML gave a stack trace, since the parser's error has no line | It is a mistake of the file | `ClusterFileTest.deepNestingIsAMistakeOfTheFile` |
| Stopping a session left no audit entry if its gateway answered late | The attempt is recorded | none |
| A transaction listed 2,048 moved keys of any length outside its memory account | The list ends at 4 MB | `MoveHistoryTest.aTransactionListsOnlyAFewMegabytesOfLongKeys` |
| A new enum's `typarray` did not fit an `integer` in its transaction | It fits | `PreparedAcrossMergesTest.whatAsyncpgSendsForItsLookupsWorks` |
| A stale catalog node could take a drained node for a forgotten one | It compares the epochs again after catching up | none |
