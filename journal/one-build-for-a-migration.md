# One build for a migration

## The problem

Each statement on a branch waited for its own build. Seven statements that change one table took 14.0 s one by one and 5.5 s in a transaction, because four of them
copied the table and two more read it for an index. The standard change read the rows twice.

## What was built

DDL swaps to an *interim* table: production's rows translated on read, production's own indexes wherever the edit leaves their bytes alone, and a rule tree for each
expression that could fail. A rule tree holds only misfits, so building one is a scan that writes nothing, and afterwards it follows the feed. The interim table therefore
shows the same rows and misfits as the built one, and nothing else has to know which of them answers.

The built table is placed exactly as before, so branches still share it and the mirror still adopts it for a merge. A replica reads it as soon as it has it. Only when a
majority does is the interim table dropped, by a log entry. Logging that entry as soon as the leader was done would have been simpler, but a replica that lacks the trees
stops at it. If the leader then died, every branch on the shard would wait for a build, where now only the queries on one index do.

A flag in the switch's plan turns all this on. Without it, a replica that replays an entry of the last release would derive other trees than its peers did.

## Options for sharing the build

| option | result |
| --- | --- |
| Start the build after a quiet spell, or when a query waits | Not built: any delay is too long for one statement and too short for a person, or for a tool on a slow link |
| Define every index over production's rows, so that builds are independent | Not built: each reads the rows again, and the mirror could not adopt them |
| Start at once, and start again if a new index arrives before half is done | Chosen. Statements return in 10 to 25 ms, so little is thrown away |

## Figures

Seconds from the first statement until a query on the last index answers, with `building` false after it. The standard table has 10 million rows on one shard of one
replica, on a 4-core VM with no other load. The seven statements drop an index, widen a column, add a generated one, make two more edits and create two indexes.
The two edits are a constant column and a wider `varchar`, or else a check and a narrower `varchar`, which need scans.

| | before, one run | after, two runs | with the faster builder and scans that go first, three runs |
| --- | --- | --- | --- |
| standard change, one by one | 4.15 | 3.87-4.05 | 2.86-3.22 |
| seven statements, in a transaction | 5.50 | 5.27-5.31 | 3.71-4.18 |
| one by one | 14.01 | 5.23-5.48 | 3.84-4.26 |
| ratio | 2.55 | 0.99-1.03 | 1.02-1.09 |
| with two scans, in a transaction | 5.78 | 6.31-6.32 | 4.62-5.04 |
| one by one | 12.20 | 8.06-8.22 | 4.98-5.38 |
| ratio | 2.11 | 1.28-1.30 | 1.06-1.08 |

A second VM, half as fast, ran old and new alternately, twice each. The old ratios were 2.69 and 2.73, and 2.08 and 2.15 with scans. The new were 1.49 and 0.94, and 1.19 and
0.83. The same transaction took 6.4 s in one run there and 9.1 s in the other, so the 1.49 may be that noise. Its logs were not kept.

The first version let a young build run beside a later statement's scan. The scan then took 2.1 to 2.3 s in place of 0.6, and the seven statements 1.28 to 1.30 times the
transaction. Now a build under a tenth done makes way, which brought that to 1.06 to 1.08. The store decides this and not the replicated state, which cannot know how far a
replica is, and would have thrown away finished builds.

We expected the standard change to gain a third from losing its second pass. On four idle cores it gained 2 to 7% (4.15 s against 3.87 and 4.05, with the same builder), since
reading the rows is the cheap part of an index. What remains of the alter phase is the builder's time, all but 0.1 s.

## What it costs

- One statement that could fail now takes a scan and then a build: 6.3 s against 5.8 with the same builder. It returns after 0.8 s, though.
- A new key or unique index needs a sort before the statement may succeed, so it still builds at once, and a later change to the rows builds again. A migration should put it last.
  Building only the unique index over production's rows would help there, but would build it twice in the commoner case of one transaction.
- Only a short list of casts and functions is known never to fail. Others cost a scan, about a tenth of a build.

## Direct DDL

A statement on production took 25 ms with one replica and 330 ms with three, but 50 ms if it made no tree. The leader asks followers whether they have the new trees, and
then for their digests. Both answers need an entry applied, and an idle follower hears of a commit with the next heartbeat, and applies it on its next tick.

| four shards of three replicas on the slower VM | ms for `CREATE TABLE`, `CREATE INDEX` or `ADD COLUMN`, about the median |
| --- | --- |
| before | 330 |
| a read barrier after each of the two entries, which sends a heartbeat | 145 |
| and a follower that is asked applies at once | 65 to 75 |

Those are the last 15 statements of each kind, in one run of each build. The first statements after a start take twice as long. What remains was not traced.
