# An approver read production's values in misfits

Found by independent model-run testing of a7eaf504. A user with only the role `approver` may run no SQL, yet `branch misfits`, `merge status`, `merge approve` and `merge apply` showed a card number that failed a cast, and every misfit's key.

**Cause.** Roles guarded endpoints, and not what their answers held. Reading the code found more ways: the errors of a revert and a rebase, the warning of a failed adoption, the example row in the status of a restored shard,
and the `USING` that a refusal offers, whose constants a program may have read from rows.

**Fix.** Every answer and error for such a user passes one filter, so a new endpoint that lists misfits is covered too. A reason is kept only for kinds of error that are known to name a rule alone. Messages leave keys and values to the list beside them.
`branch verify` and the audit log were closed to approvers already.

**What stays.** An approver may revert with a `--fill`, and sees whether rows block that.

**Test.** `AccessControlTest.anApproverSeesWhatMisfitsBreakAndNoneOfTheirValues`.
