# Locks that nobody will free

## The problem

A leader ended a transaction when its gateway said so, or after 5 s without a keep-alive. Fault runs showed two rows locked for 5.3 s
after a gateway's isolation had healed, and a write that waited 8 s after a power loss on everything.

The simulation checked no time under such faults, so we added runs that strike once and then time a write of every row.

| fault | runs over 1 s, of 24 | longest | cause |
| --- | --- | --- | --- |
| A gateway is cut off for 1 to 7 s | 3 | 3.9 s after it healed | A rollback was tried for 1 s and then given up |
| A gateway crashes | 24 | 5.1 s | Nothing but the expiry |
| Every node crashes, and the write starts 3 s later | 10 | 3.7 s | [Saved transactions](saved-transactions.md) came back with a fresh 5 s, which each new leader starts again |

Reading found two more. The record of ended transactions lived for one term, so a late first statement could begin its transaction
again at the next leader. And a lost `ROLLBACK TO SAVEPOINT` kept its locks with no expiry at all, since the transaction was alive.

The history with the 5.3 s is gone, and 50 more isolations of a real gateway did not repeat it. A lost rollback fits it, since it needs no
statement to be sent twice, but that is an inference.

## Options

| option | why not |
| --- | --- |
| A shorter expiry | A gateway that pauses loses its transactions |
| The keep-alive lists all that the gateway wants, and the rest ends | It takes up to 1 s, idle gateways must keep sending, and a dead one says nothing |
| A closed connection ends its transactions | A live gateway's connections close too, and a new leader never had the dead one's |
| **The leader asks the gateway about an idle transaction that is in someone's way** | Chosen. It covers every way of losing a message, and costs nothing while nobody waits. |

A gateway lists a transaction before its first request, and never again after its end. So "I do not have it" is a rollback, and takes the
same path: it ends only a transaction that is still open. A prepared one is freed as before, by the deciding shard's answer, and a
participant's inquiry makes that shard ask the gateway.

A refused connection means that the gateway has exited, unless it has a connection open to the leader: then a firewall refused. Silence
means nothing, so a machine that is down still costs 5 s.

The leader must know whom to ask, also about a copy from the log. To leave the stored copy as it is, the random number in a gateway's
transaction ids now starts with 24 bits of a hash of its name. If two known nodes share those bits, neither is asked.

Rollbacks, also to a savepoint, are now repeated for 20 s, of which the client waits for one. A late first statement is checked against
the receipts in the log, which every leader has. That also took a map update out of each commit.
