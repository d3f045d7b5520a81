# A long template ignored a cancel

**Found by:** `LargestArgumentsTest`, on its first run. It gives every function and cast the largest arguments, and all combinations of those that multiply each other.

**How it showed.** `to_char`, `to_date` and `to_timestamp` with a template of 16 MB ran for 7 to 13 s and made 5 to 10 GB of garbage, with no check between. `format` with many mentions of a long number made 3 GB.

**Cause.** They paid only for their arguments and their result, though each item of a template is a match of a regular expression, and each mention prints its value again.

**Fix.** Each item and each printing keeps the checks going, so a cancel reaches them, and a shard moves them off its loop. No limit counts that work, since stored expressions must fail on the same rows for ever.

**Test.** `LargestArgumentsTest`. `LongArgumentsTest` takes the aggregates too.
