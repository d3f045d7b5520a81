# A small JSON document with large exponents stopped a shard

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** An `INSERT` of 500 bytes, with 55 numbers such as `1e131071`, held its shard for 13 to 18 s under a plain `jsonb_typeof` check.

**Cause.** A jsonb is stored as text, with each number written out. Reading it turned 131,072 digits into binary, in quadratic time, on the shard's loop and before any step was counted.

**Fix.** A jsonb number stays in decimal, as its digits and an exponent. Reading, printing and sorting it take no more than its length. Only a cast makes a binary number, and long ones are parsed by Jackson's fast parser, as a `numeric`'s text now is. Stored bytes, keys and counted steps are the same, so nothing waits for an upgrade.

**Test.** `LargeJsonTest.longNumbersCostNoMoreThanTheirText` and `aNumberReadsSortsAndCountsAsItsNumeric`.

**What failed.** The first version counted `0.00` as one byte more than before. Counts decide on which rows a stored index fails, so they must not change. The second test caught it.
