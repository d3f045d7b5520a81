# A diff hid that a check or an index had a new meaning

Found by model-run testing, which ran random changes of type on real branches and their printed diffs on PostgreSQL.

**How it showed.** After `integer` to `numeric` to `bigint`, `CHECK (part / total <= 1)` divides as `numeric`, here as in PostgreSQL. The diff showed one change to `bigint`, which leaves a division of integers. So the approver saw another check than was merged.
A branch that 0.3.0 had retyped hid [its lost casts](retyped-column-changes-what-a-check-means.md) in the same way.

**Cause.** The diff took a rule with the same id for unchanged. That held while rules were typed afresh, and ended once they kept their casts.

**Fix.** The diff works out what its own statements would leave of each rule. If that is not the merged one, it shows the rule dropped and made again, with its comment.

**Test.** `MergeCasesTest`.
