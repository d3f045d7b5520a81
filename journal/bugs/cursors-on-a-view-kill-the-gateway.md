# Cursors on a view killed the gateway

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** The 29th open cursor on a view with a list of 40,000 values ended the gateway with `OutOfMemoryError`.

**Cause.** A statement is charged for its own text, here 50 bytes. The cache of plans weighed a view by its tokens, of which an array's literal is one, and cannot free a plan that is running.

**Fix.** A view is weighed by its tokens, its commas or its length, whichever says most. That is charged to the gateway while the plan runs, for cursors and plain queries alike. It is charged once for each plan, since charging each execution would refuse many clients that share one.

**Test.** `GatewayLimitsTest.thePlansOfOpenCursorsAreCounted`.
