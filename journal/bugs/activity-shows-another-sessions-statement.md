# `pg_stat_activity` showed another session's literals

Found by independent model-run testing of 70dcf0bd. A user read a value that an administrator had sent.

**Cause.** Simple queries of one shape share a statement, which keeps its first sender's text.

**Fix.** The portal has the text that its session sent.

**Tests.** `SessionsTest.aSessionShowsItsOwnLiteralsInAStatementOfAKnownShape`.
