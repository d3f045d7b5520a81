# A virtual thread and a blocking socket for each client

## The choice

A session is a sequence of waits: for the client, for shards, for the catalog. Written as blocking code it reads like the protocol, and
back-pressure needs no code: a client that stops reading blocks the write, which stops the fetching of pages. Netty, which carries the
traffic between nodes, would have needed a hand-over to that thread for each message, or a state machine. We did not build that.

Nothing preempts a virtual thread, so on a one-core gateway a sort or a `COPY` would stop every other session, and the cancel request
too. The check for cancellation, which every loop over rows calls anyway, yields on each 128th call. Beside three endless queries on one core, a warm gateway answered
`SELECT 1` in 1.0 ms on average, and in 1.2 ms with none.

## What a write costs

pgbench, 32 clients, one prepared single-row `UPDATE` of the standard table, 4 shards of one replica, on a 32-core virtual machine that was
busy with other work (load average 45 to 60). The figures are the gateway process's CPU time for each statement, after warm-up.

| the gateway has | user | system |
| --- | --- | --- |
| 32 cores | 118 µs | 110 µs |
| 32 cores, with `jdk.pollerMode=1` | 97 µs | 81 µs |
| 32 cores, with two carrier threads | 55 µs | 45 µs |
| one core | 21 to 32 µs | 26 to 28 µs |

With the load average at 80 to 110, one core took 67 to 80 µs. The first figure looked like a slow gateway, but the same code needs a quarter
of it on one core. The rest is the waking of idle threads, one after another: poller, carrier, network thread. We left the number of carriers
alone, since `COPY` and sorts use them all. Many small gateways are cheaper than one large one.

## Round trips that were avoided

- A write that Sync follows commits in the same request that runs it. The gateway looks ahead for the Sync, and may wait for the next
  message, since the client gets no answer before it sends one.
- Describe must show the newest schema, which would cost a request to a shard for each statement of node-postgres, and of JDBC until it prepares.
  When Execute follows, the description waits for it, because a shard that runs the plan also vouches for its schema.

## Literals

For clients that write values into the text, planning was half of the samples in the gateway's profile, and each statement was a new plan
for the shard to compile. The gateway now lifts the literals of plain statements into parameters and looks the shape up. For the
`UPDATE` above, on one thread: parsing takes 1.9 µs, parsing and planning 11 to 15 µs, parsing and the lookup 3.1 to 3.4 µs. End to end the
gain was smaller than the noise of the machine. Conditions on a table with a partial or expression index keep their literals, which choose the index.

## COPY

| for each row of about 100 bytes | gateway | shards |
| --- | --- | --- |
| in, with one index | 2.4 to 3.8 µs | 19 to 23 µs |
| out | 2.4 to 3.0 µs | 2.1 to 4.2 µs |

The gateway splits fields in place but still makes an object of each value. Encoding straight from the bytes would save part of its
share, and would be a second parser for every type. With the shards at six times the cost, we did not.

An unordered scan first read the shards one after another, at about 300,000 rows a second. Taking a row from each in turn keeps all of their
next pages on the way, and gave 580,000 to 730,000 with four shards.

We ran 150 reshaped copies of a CSV and a text file (other line ends, encodings, stray rows, other spellings of numbers and dates) into both
Anabranch and PostgreSQL. Five differed. Four hold `NaN` or `Infinity` in a `numeric`, which is refused by name. In the fifth, a parse error
hid an earlier row that the shards would have refused, so the unfinished batch is now sent before the error is reported.

## Large messages

A hundred clients, each sending 4 MB parameters to a gateway of 768 MB, stalled everyone else for 23 s, and some lost their connections
with no error. A parameter was counted once and is copied about six times on its way to a shard. A message that found no room also ended
its connection, with unread bytes in the socket. Now a large message waits in its socket for room for all its copies. If none comes in
10 s, it is read and dropped, and its statement fails with `53200`. In a rerun no connection was lost, but other clients still waited up to
16 s, on nodes that ran TLS without the optimizing compiler. Small requests share a connection to the shard with the large ones.
