# A write joined to a replaced view changed nothing

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a view of constants gained rows, `UPDATE ... FROM` that view reported `UPDATE 0`, however often it ran.

**Cause.** The old text gave no row, so the write asked no shard, and nothing found its plan stale. Errors and `setval` came from old views in the same way.

**Fix.** A write that asked no shard confirms its schema before it commits. So does any statement that fails before it reaches one. One that writes or calls a function with an effect, and names a view, is planned on the newest schema.

Reaching a shard was no proof either: in an open transaction a shard let a stale plan go on if its table was unchanged. Refusing such statements on the shard was tried, and broke `OverlappingSwitchesTest`, which requires them to go on. So the gateway confirms views, and in an open transaction also the sequences of defaults, which may have been restarted.

**Test.** `PreparedAcrossMergesTest.aReplacedViewOfConstantsGivesNoWriteErrorOrEffectByItsOldText`.
