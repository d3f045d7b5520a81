# Three untrue reports about merges

Found by independent model-run testing of 03e44ccd, as three of the cases in `operators-commands-report-the-wrong-state.py`.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| `merge wait` exited 0 for a merge that was only requested or approved | It shared its exit code with `request` and `approve` | It exits 3 | `MergeLifeCycleTest.queuedMergesWaitAndAreDiffedAgain` |
| `merge apply --keep 7d` on a merged branch exited 0, and the values went at the first time | A repeated apply returned before it read the option | It changes the time while the chance is open, and is refused afterwards | `RevertWindowTest.applyingAgainChangesHowLongAMergeIsKeptOrIsRefused` |
| A refused revert stood in the audit log as `merge.revert` | It was recorded when it was queued | A revert or a finish is recorded in the write that has its effect | `RevertWindowTest.onlyARevertThatHappensIsAudited` |
