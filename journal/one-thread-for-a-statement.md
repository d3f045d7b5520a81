# One thread carries a statement through a gateway

## The problem

On the reference machines a gateway took 310 µs for an operation, at 1,823 a second, and gateways were the first to run out. The aim was 150 µs, and fewer packets.

**Method.** 48 shards of one replica on three nodes, with TLS on every connection, and `bench traffic --side-tables 10 --cross-shard 0.05` at 1,823 operations a second for each gateway. The two gateways under comparison ran at the same time on the same two cores,
with their load generators on a third. Other work kept the rest of the 32-core virtual machine full. Figures are from `/proc`, `perf stat` and async-profiler, in windows of 4 s.

The old gateway made 25 system calls and 6 to 7 switches for an operation. A request woke the JDK's poller, a carrier, often a second carrier that looked for work, and the network's thread. Its answer woke that thread and a carrier again.
Each of the 48 routes also had a timer, which fired for about every second call. The session's own work was a fifth of the profile. The floor is two wake-ups, two reads and two writes for each round trip, of which an operation has 1.2.

## Options

| option | verdict |
| --- | --- |
| Sessions as state machines | A rewrite of everything that waits. [Not built](gateway-threads.md), again. |
| Every session always on the network's thread | A prototype had deadlocked: that thread blocked on a lock whose next holder was a session that only it could run. A long statement would also stop the keep-alives of every transaction. |
| **The network's thread resumes only the sessions whose future it has completed** | Chosen. A wait for a lock always ends on the JDK's carriers, so no new deadlock can form. |

Clients' sockets moved to the same thread, and so to BoringSSL. A session steps aside to the carriers for a login, planning, DDL, `COPY`, the catalogs, a large message, past 32 KB of statements, rows or answers, and wherever it already yielded. One that still holds the thread for 10 ms stays away a hundred times as long.
What a round cannot start within 1 ms goes to the carriers too, so a backlog can use other cores.

The rule of 32 KB came later. Decoding and printing a value had counted as no work, so each session's first read of a `jsonb` of 3 MB held a neighbour's write for 342 to 368 ms, and a row of a hundred long numerics held the thread for 1.4 s.
With the rule, the neighbour's slowest write beside that read took 61 and 109 ms, on a machine where other work made it 30 to 80.

The price is two private members of the JDK, which give a virtual thread another scheduler. The launcher accepts only JDK 25, and a gateway that cannot reach them does not start.

## Results

| for each operation | before | after |
| --- | --- | --- |
| µs, in three windows | 279, 267, 277 | 184, 185, 185 |
| of which sessions, polling and the network | 259, 254, 262 | 176, 172, 176 |
| of which timers, now one for all routes | 12, 12, 13 | 3, 2, 2 |
| switches | 6.6 to 6.9 | 1.6 to 1.8 |
| system calls | 25 | 6.1 |
| µs in a later run, in five windows | 281 to 311 | 181 to 206 |
| µs at 9,300 and 11,000 a second | 90, 75 | 62, 52 |

That is a third less, so **the aim of half is missed**. The change of TLS was not measured apart from that of threads.

What is left is flat. The two writes take 22%, which on loopback includes the receiver's TCP and its wake-up. Sleeping and waking take 11%, the reads 3% and BoringSSL 6%. The session's code is a quarter, and no method of ours has over 1.3%.
We think that it runs on cold caches, [as on a leader](cost-of-a-write.md#the-wrong-guess-that-switches-are-the-cost). Huge pages for the code, with compact headers, gained nothing: 201, 170 and 184 µs on the network's thread, beside 197, 166 and 183.

**A wrong start.** Our first windows were reckoned at the rate that we had asked for, while the generator followed the one in `bench_rate`. Later ones count its requests.

## Packets

**None was removed.** A single statement is one request and one answer. A transfer takes six round trips: two statements, two votes and two outcomes, of which [none can go](one-round-commits.md).
All that grows with the shards is one question to each every 3 s, which is under 1% of the calls. By our reckoning TCP adds a bare acknowledgement to a fifth of the calls, since each link then carries 38 a second and it waits only 40 ms.
A gateway could batch only by holding requests for tens of milliseconds.

## The load generator

It took about 120 µs for an operation. Over 60% of its threads' time is in the JDBC driver and the kernel below it, and 17% in the sleep until a request is due. Both are the workload, so we left it alone. Its ledger's skip list is 6%.

## After a change of schema

Every statement is planned again. In the 6 s around a `CREATE TABLE`, the new gateway spent 0.36 processor-seconds on that and on compiling, and 0.12 around a second one. The old one's compiler alone took 0.31 and 0.02.
We changed nothing for it, and did not measure a merge's swap.

## Starting under overload

A gateway once took 50 s to listen, and the only long step before that is its rehearsal. That now ends after 8 s. We did not reproduce the 50 s.
