# A cursor counted a changed row in its `OFFSET`

**Found by** independent model-run testing of 3419548c.

**How it showed.** A transaction bound `... OFFSET 2 FOR UPDATE`, deleted the first row, and then fetched. The cursor began one row earlier than PostgreSQL's.

**Cause.** A named portal computes its first row at Bind, and with it whatever a sort, an aggregate or an `OFFSET` reads first.
[The new mechanism](cursor-over-a-union-with-locks-returns-changed-rows.md) at first kept that, and so also gave a first row that had been changed since Bind, which the old one skipped. Its comparison with PostgreSQL had always fetched before it wrote.

**Fix.** A locking cursor takes its locks at Bind, but its second pass begins at the first Execute.

**Test.** "A locking cursor reads no row before it is executed" in `conversations.txt`.
