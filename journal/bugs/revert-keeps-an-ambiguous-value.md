# A revert keeps an ambiguous value

**What happened.** After the merge of `SET n = n + 100 WHERE n < 50`, a client wrote 120, which stands for an old 20 as well as an old 120. The revert kept 120 and said nothing. So it did with a later `done` after `SET s = 'done' WHERE s = 'closed'`. No release had it.

**Cause.** Three rules guessed whether an update had changed what its column means. Each had been added to mend the one before.

**Fix.** Each update is undone by itself: it either passed the row by, or made the value from another. Unless that leaves exactly one old value, the row blocks the revert and is named, as after a `USING`. The price is that more reverts need `--fill 'c = c'`, for example of a later 0 after `SET c = 0 WHERE c IS NULL`.

A second reading found two more forms. After `SET n = n * 0.1` on integers a later 7 went back to 70, though 65 to 74 all round to it. After `SET n = nullif(n, 9)` a later NULL stayed, though 9 leads there too.
Both block now: a value is not solved through a cast that may round neighbors together, and a NULL is clear only behind functions that are known never to make one.

**Test.** `MigrationSessionsTest.aRevertTakesALaterValueBackOnlyIfOneOldValueLeadsToIt`.
