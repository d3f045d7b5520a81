# Writes at REPEATABLE READ

**The problem.** A transaction at this level could only read. A ledger transfer, and any framework set to the level, got `0A000`. Statements could already find their rows as of a stamp,
so what lacked was the rule that the first updater wins: was this row written after the snapshot? Rows carry no version.

| option | verdict |
| --- | --- |
| Compare the row with the snapshot's | No cost for other writes, but wrong: `UPDATE t SET x = x` is the usual way to force a conflict at this level, and it would pass unseen. So would a change that a later commit undid. It is kept only for a branch's feed, which makes no commits and takes no locks. |
| A stamp in each row | A new row format, 2 to 8 bytes a row, and every builder and digest would have to leave it aside. |
| The store's own sequence numbers | Its Java interface does not give a key's. |
| The leader's list of deletes and changed keys | About 256 bytes an entry, and lost with the leader. |
| A hash table of written rows | A cache miss for each write, whether or not anybody uses the level. |
| **Append 8 bytes a row to pages, and sort a full page when it is first searched** | Chosen. |

These were weighed, and only the last was built. An entry is 48 bits of the row's hash and 16 of its stamp. Every replica appends while it applies the log, for as long as it keeps an older version,
so the record outlives a leader exactly as the snapshot does. At 729 writes a second it grows by 6 KB a second. It errs only towards `40001`, and the manual lists where.

A statement that is alone at this level also takes a snapshot if it writes. Running it as at READ COMMITTED would save two rounds, but would follow changed rows, which the level forbids.
`TRUNCATE` is a delete here, so in a snapshot it would leave later rows that PostgreSQL removes. It is refused in a block.

A second reader ran 153 pairs of a commit and a later write beside PostgreSQL, and writes across a branch's reset. None lost an update. Two things differ: a locking cursor fails at `DECLARE` and not at `FETCH`,
and an insert of a key that was deleted since hides the snapshot's row, so that a later update cannot meet it.
