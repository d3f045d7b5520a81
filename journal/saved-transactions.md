# Open transactions outlive their leader

## The problem

A transaction's writes and locks wait in its shard leader's memory. Before a planned change of leader, open ones got 50 ms to
finish. That took the failures of a rolling restart under short transactions from 16 in 49,589 to none, and we stopped there.

Then a test failed on a busy machine: a transaction that stayed open across a merge got `40001` with every node up. It took
three commands to repeat it. Kill a leader, start it again, and keep a transaction open for 13 s. Ten seconds after the restart
the shard went back to its preferred leader. On a quiet machine the test had simply not been open at that moment.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Wait for a moment with no open transaction | A busy shard has none, unless new ones are held for as long as the longest takes. A stop cannot wait. |
| The gateway runs the statements again and compares their results | The locks were free in between. A row locked to guard other rows, or an advisory lock, would look unchanged and have guarded nothing. |
| Send the transactions with the invitation to take over | A second path for state beside the log. It is lost if another replica wins, and does nothing for a crash. |
| Log every statement | A Raft round for each, paid by all the short transactions that never need it. |
| **Log a copy when it is likely to be needed** | Before a handover, and after 0.1 to 0.2 s of idleness. A short transaction costs nothing. |

The idle copies matter beyond crashes. A starved machine also loses leaders to needless elections, which give no warning.

A copy holds locks, and rows as written. The next leader replays the rows at the transaction's next request, with the code that
takes a transaction through a swap, which reads the replaced rows again. So a copy is no larger than the write limit allows.

## What makes it safe

- **A copy can be behind.** Each leader gives the state a new token, and the copy says up to which step it agrees with each
  earlier token. A gateway that keeps a later step gets `40001`. A late duplicate that runs a step again lowers that number.
- **A copy can hold a stale lock.** Letting go of a saved lock replaces the copy in the same task, so ahead of the next holder's
  commit in the log.
- **A transaction can come back.** The commit across shards took "not in the leader's memory" to mean "can never commit". Now an
  abort, an answer to an inquiry and an error to the client all wait until the copy is erased.
- **A handover can time out and still happen.** So nothing is held for a fixed time. For 2 s after the warning, each step is
  saved before it is answered.

A copy is written whole. Heavy transactions therefore put off a return to the preferred leader, and get 10 s to end before a stop
saves them with a pause. Copies in pieces would remove that pause, and were not built.

## What the tests found

The [simulation](simulation.md) has runs in which production's leaders hand over every 20 to 500 ms, and no transaction may be
lost. It found that one which a swap had rightly failed was reported as lost after the next handover. The copy now keeps the reason.

A test expected an advisory lock to be free after a crash, and found it still held. It now loses the lock by silencing the gateway.
