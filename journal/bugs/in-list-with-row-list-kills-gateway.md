# A list of values beside a list of rows killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `tenant IN (3,000 values) AND (a, b) IN (3,000 pairs)` on an empty table ended a gateway of 512MB.

**Cause.** A list of rows is an `OR`, and each alternative got a key span with its own compiled copy of the other list. The limit of 100,000 key ranges applied to each span, and not to their sum.

**Fix.** `AccessChooser` counts the ranges of all alternatives as it makes them. Past 100,000 more than the `OR` itself spells out, it reads the wider range that the other conditions give, and filters.

**Test.** `GatewayLimitsTest.listsThatMultiplyAreFiltered`.
