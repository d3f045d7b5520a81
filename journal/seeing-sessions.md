# Gateways ask each other about their sessions

**Problem.** Four costly scans cut production's short reads to a fifth, and ran on after their clients were killed. Nothing listed them, and the only way to end them was to replace their user's token.

**Who knows the sessions.**
- *The catalog* is on no data path, and an operator needs this most when something is down.
- *The shards* never hear of an idle session or of a sort on a gateway, and telling them would cost each statement a message.
- *Each gateway, asked at the time of the query.* Chosen. A statement pays for two small records. A gateway that was added later greets the others each minute, since their cluster file lacks it.

**Ids.** A pid must fit 31 bits. Random ones collide about twice among 100,000 sessions, and an 11-bit hash of the gateway's name collides in one of eight clusters of 24 gateways.
So the millions are the gateway's place in the cluster file, and the rest counts up from a random start, in case two files disagree. Nothing is routed by that number.

**Locks.** A transaction may hold a million row locks, and their keys are users' values. A shard lists one row for each table of a transaction, its advisory locks, and what it waits for.
Gateways say which session runs which transaction.

**A client that has gone.** Java can see a closed socket only by reading it, and a session's thread does not read while it runs a statement. A second thread for each connection would add a hand-over to
each message. So one watcher looks twice a second, and reads ahead only on connections whose statement has not changed since its last look. It must read past data, since drivers send Terminate before they close.

`pg_terminate_backend` closes the socket after 5 s, because a session that is writing to a client which does not read heeds no cancel.

## What a second reader found

**One client could stop the watcher for all.** The look was taken to last a millisecond. But under TLS 1.2 a read that meets the client's `close_notify` answers it, and that write waits behind a session
whose client does not read. Other clients' statements then ran on after they had gone, until that socket closed. Each look now has a virtual thread.

**A wrong reason.** The gateway ends a connection by shutting its input, which the watcher took for a client that had gone. A revoked user was then sometimes told "connection to client lost". The first reason now stands.

**What held,** over TLS 1.2 and 1.3: 3,000 statements sent behind a slow one while the watcher read ahead, and the timeout of an idle transaction after a look. So did a `COPY` that paused.
`pg_terminate_backend(pid) ... ORDER BY ... LIMIT 1` ends one session. The console worked over HTTPS through a change of the catalog's leader, said so when there was none, and showed a move that waited for a frozen node.
