# The console misled in nine ways

**Found by:** Independent model-run testing of 70dcf0bd, in a real browser. None lost data or let unread SQL through.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A blocked merge named a row that had been fixed, and not the one that blocked it now. | The catalog wrote the problem once, when the merge blocked. `merge status` was as wrong. | It writes it again whenever the rows differ, once a second at most. |
| A revert's failure showed on another branch's page with no name, and nowhere after a reload. | One variable held the last error of anything. | The tab stores which operations it began, follows them again after a reload, and names branch and merge. |
| A branch looked healthy for 6 s after its node died. | The page waited for its slowest request, and the warning about nodes for the page. | It waits 2.5 s for the feed, with one request under way. |
| A reverted merge still warned that values "are destroyed". A finish after another's revert said nothing. | The warnings were the request's. A finish with nothing to free succeeds. | A reverted merge has none. The console says what happened. |
| "Locked" stayed after the unlock, and a locked branch offered Apply. | An error went only when the merge's state changed. | The lock counts too, and hides Apply. |
| A replaced view showed only its new SQL. | The diff had sides only for tables. | It has `views`. |
| A branch that conflicts was told to rebase, which is refused, and its changes were blank. | The advice did not look at the diff. | It points to the diff. |
| A scan read "Copies nothing" beside "Rows copied". | One label. | "Rows scanned". |
| A broken backup was "running", beside a Java exception. The revert's question forgot its tick. "1 rows". | | It is "failing", with the cause in words. The question keeps both answers. |

The report also said that the tick should name rewritten columns. We changed its text, and then read that those take a fill, so the fills' label names them instead.

Two leads were read. What one user had reviewed did stay for the next in the same tab, and now goes at sign-out; no test shows that. A confirmation cannot meet another command, since no question opens while one is sent.

**Tests.** `ConsoleTest` and `ConsoleOperationsTest`; the new assertions were not run without the fixes. The Cluster page is now also opened in `MovingReplicasTest`, during a move and with no catalog leader, and in `RollingUpgradeTest`.
