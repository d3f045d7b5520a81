# Leads about limits

What independent testing of 70dcf0bd suspected, and what came of it. Each was run once, with one replica.

| lead | what was seen |
| --- | --- |
| Wide joins and casts of long arrays ignore a timeout | Fixed: [joins](bugs/wide-join-ignores-its-timeout.md), and the arrays that `LongArgumentsTest` takes. |
| A domain's check with 70,000 values is refused with a message about conversions | So it was. The message now names the expression, and the limit is documented. |
| A revert's trees compute `jsonb` with large exponents, or a dropped check with `?\|`, inside commits | [Fixed earlier](bugs/dropped-check-hangs-production-across-restarts.md). After merges that dropped a slow check and a slow index and made a `jsonb` text, costly rows held no write for over 35 ms. |
| An `Error` ends a long-lived task silently | [Fixed](bugs/error-ends-a-long-lived-task-silently.md). |
| A rebase gives an unpinned mapping for a generated column over `time`, which production made `interval` | The rebase and the merge are refused as a conflict, and both sides go on taking writes. |
| Two merges grow a row past the feed's largest message | The feed carried 97 MB, and such a row's update is refused unless it does not grow. Small nodes [ran out of heap sooner](bugs/second-merge-that-grows-a-row-kills-nodes.md). |
