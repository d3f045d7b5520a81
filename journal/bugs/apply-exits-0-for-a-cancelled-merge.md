# `merge apply` exited 0 for a cancelled merge

Found by independent model-run testing of 70dcf0bd. The branch had a new request by its next look.

**Cause.** The command followed the branch's latest merge.

**Fix.** `apply`, `swap` and `cancel` compare the id, and report their own merge from the history.

**Tests.** The script.
