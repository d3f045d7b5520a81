# A long `to_char` template killed nodes

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `to_char` or `to_date` with a template of 7 MB ended the shard node or gateway with `OutOfMemoryError`.

**Cause.** The template was split into a list with one match object for each character.

**Fix.** Its parts are read one at a time. No limit was added, since a stored expression must keep its results.

**Test.** `GatewayLimitsTest.longListsOfKeysAndLongTemplatesTakeOnePass`.

Such a call still takes seconds, and in a write it holds its shard meanwhile.
