# One slow expression stopped a shard

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** An `UPDATE` of one row with a slow `btrim` held its shard's loop, ignored its timeout, and no other replica took over.

**Cause.** `btrim` was quadratic, and nothing bounded the work for one row. A request to cancel is handled by the very loop that is busy.

**Fix.** The function is [linear](two-slow-selects-freeze-a-gateway.md). A statement's expressions may take a billion steps for one row on a shard, and then get `54000`. A scan reads its clock after any costly row, not only after every eighth.
The bound is a count and not a time, so a paused or busy node gives the same answer.

**Test.** `CostlyExpressionsTest.aRowsStepsAreBounded` and `GatewayLimitsTest.slowExpressionsEnd`.

**What failed, and what is left.** A billion steps still hold a loop for seconds, and a loop that is stuck does not give up the lead.
Stored expressions are not counted: an old index entry is found by evaluating the old row, so a new error would strand it. A revision on every call would have kept queries from matching old indexes.
