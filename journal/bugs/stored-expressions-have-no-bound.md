# Stored expressions had no bound, and no expression had one on its memory

**Found by:** The project's own records.

**How it showed.** `greatest` of 400 values of 1 MB ended whichever node computed it. As an index on a branch it ended the branch node.

**Cause.** Only one value's length and a statement's steps were limited. Stored expressions were not counted at all, since an old one must give the same result for ever.

**Fix.** An expression may keep 40 MB of values while it computes others, and a statement's are charged to the node's budget. A new check, generated column, conversion or fill is wrapped in `Expr.Bounded`
if it has more than 32 values that may be long, or more than three at once. Simpler ones stay as written, so they still equal those of old schemas. An index is counted if it records the limit on entries, which only new ones do.
The catalog refuses simple edits that double each other into a costly conversion.

**Test.** `CostlyExpressionsTest`, `SchemaLimitsTest`, and `no-limit-kills-a-node`.

**Along the way.** The first limit did not save a node of 512MB: with 42 MB live, its heap of 193 MB was full. On such a heap ZGC gives every array of over 512 KB whole pages of 2 MB.
Long values are now counted in whole megabytes, and `Heap.ofArray` corrects the accounts of writes, sorts and pages. I had also missed that a branch checks a new index with a rule of its own, which carried no bound.
Expressions from before 0.3.0 stay unbounded.
