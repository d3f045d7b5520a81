# A pooler that parses again without Describe

**Found by** independent model-run testing of 03e44ccd, by reasoning only.

**The worry.** PgBouncer 1.21 and later prepare a client's statement again on another server connection, and send no Describe. After a merge, that connection could send binary results in a type that the client was never told of.

**Why nothing changed.** The new connection cannot know what another one described. PostgreSQL is in the same position, so a pooler's users must reconnect after a change of a result's type there too. It was not run: only PgBouncer 1.18 was at hand, which lacks the feature, and which gave right rows across a merge, a revert and two lost leaders.
