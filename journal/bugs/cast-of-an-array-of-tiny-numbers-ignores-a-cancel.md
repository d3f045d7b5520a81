# A cast of an array of tiny numbers ignored a cancel

**Found by:** A lead from independent model-run testing of 70dcf0bd, and then `LongArgumentsTest`.

**How it showed.** Casting 100,000 times `1e-16383` to `integer[]` took 7 s in one piece. So did `array_position` of a large `jsonb` in an array of 1,000 others, which made its key anew for each.

**Cause.** An array is counted by its bytes, but rounding each element divided by a power of ten with 16,383 digits. The test of all functions had no amplifying arrays, and cancelled most calls before they began.

**Fix.** Such a number rounds to zero at once. A cast of an array, a search in one, and `to_jsonb` look for a cancel as they pass its elements. That work counts towards no limit, since a stored expression must fail on the same rows as before.

**Test.** `LongArgumentsTest`, which now has amplifying values and extreme integers, casts to arrays and to padded types, and cancels a little later.

**Not done.** Reading a text as an array is one piece. The worst that was found takes 1.5 s.
