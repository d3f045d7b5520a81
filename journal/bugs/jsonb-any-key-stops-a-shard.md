# `?|` on long arrays stopped a shard

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** An `UPDATE` with `members ?| keys`, 40,000 on each side, held its shard for over a minute.

**Cause.** It searched the array once for each key, parsed each element anew every time, and counted no steps for that.

**Fix.** `?|` and `?&` put the keys in a set and read the array once. Counting the old work would have changed which rows a stored expression fails on.

**Test.** `GatewayLimitsTest.longListsOfKeysAndLongTemplatesTakeOnePass`.
