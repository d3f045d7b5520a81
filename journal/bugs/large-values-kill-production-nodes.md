# Large jsonb, many indexes or a generated column killed a node

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Three ways, each within the limit on rows: four `@>` at once over 7 MB of jsonb; a row of 7 MB under eight indexes; 600 small rows whose generated column made 1 MB of each.

**Cause.** A jsonb tree took thirty times its text, and `@>` made a key for each element. Index entries had no limit. A piece of a load was sized by its rows as they were sent.

**Fix.** jsonb over 32 KB is checked once and then read as a view of its text (`LargeJson`), so it gives the same values and errors. An element is parsed each time it is asked for, which is slower where one is read often. `@>` keeps keys only for what it looks for. A row's key and entries may take 8 MB together. A piece that grows by more than 2 MB is declined, and its rows go in one by one.

**Test.** `LargeJsonTest` holds the view to the tree on random documents. `ShardLimitsTest` has the entries. The script passes in all three forms.

**Along the way.** Changing one member of an object with very many members still builds all of them.

**It showed again**, as `57P03` with no exit, once on a busy machine and then on one core. The guess that a working loop was counted as stuck was wrong: with one replica that changes nothing.
The four scans ran one after another, and the last had no first page within the gateway's 20 s of patience. A write tells its gateway every second that it is still running, but a query had no such answer.

**Second fix.** A cursor whose slice is not ready after a second gives an empty page, and the gateway asks for the next, as it always has after one. A scan that is closed stops within its row, or before it starts.
A read by key leaves the loop when it meets a value of over 1 MB. `CursorsTest` holds the empty pages.
