# A merge of `time` to `text` ended production at every start

Found by independent model-run testing of 70dcf0bd. The table's next write ended the node, and so did each replay of that entry.

**Cause.** `time` to text is immutable, so the conversion had no `Pinned`. Text to `time` is not, since it reads `now`. The tree kept for the revert got that unpinned cast, and `Translator` threw for it when a follower first compiled it, inside a logged commit.

**Fix.** The translator is total. `Unpinned` reads text as a time in a fixed session, which is safe because a way back checks its result: `'now'` is a misfit. Any other unpinned part fails on the rows that reach it. `ContainedNode` turns a function's fault, such as an `ArithmeticException`, into a misfit with a fixed message, for rows, indexes and rules. Both only give a result to entries that used to throw, so neither waits for `upgrade finish`.

**Wrong turns.** Pinning in `Conversions.undo` would have changed what old entries do, since branches run it in apply. The first `Unpinned` descended into a `Seeded` and took its `random()` for unpinned; that was seen on reading `Replay`, and `RandomFillsTest` has the case. The upgrade script first expected an older branch to show the reverted rows, but that branch had rebased itself.

**Tests.** `ConversionCycleTest` takes every pair of 44 types through the mappings of a merge, a write, a feed and a revert. `upgrade-frees-a-shard-that-a-way-back-had-stopped.py` lets 0.4.0 stop three replicas, starts them on this build, and reverts.
