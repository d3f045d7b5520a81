# Foreign keys

## The problem

Foreign keys blocked 694 statements of six public schemas, and a quarter of their migrations touch one. Everything else that a merge checks is a function of one row,
and so a tree that the store keeps current. A key joins two tables. The options below were compared by reading the code, unless they have figures.

## Enforcing

A write leaves *duties*: a child wants a parent, or a parent has vacated a value. The shard does them in order at the end of the statement, under the [row locks](shared-row-locks.md).
The hard part is that transactions here outlive leaders and swaps, and can be larger than memory.

| option | why not |
| --- | --- |
| The gateway sends checks as queries | A round trip for each level, no lone write could commit by itself, and a stale gateway could commit an orphan |
| Check each row as it is written | A child may come before its parent in one statement |
| Lock a deferred key's parent at once, if it is there | Two transactions that insert a child and then lock its parent `FOR UPDATE` deadlock, as they do not in PostgreSQL. Django does just that |
| Log the duties, stage them and translate them | Three new stored formats, and a swap that brings a new key would still need something else |
| **Keep them in memory, and work them out again when in doubt** | Chosen |

Every check follows from the net change of the transaction's rows. So a new leader, a swap, a list that grew past 4,096 and a rollback over `SET CONSTRAINTS` all do one thing:
they mark the key as unlisted, and one pass over the writes checks it. The committer logs nothing while a duty is left, whatever the gateway did.
Actions cannot be worked out again, since a new primary key looks like a delete. They never outlast their statement, and a swap or a failover inside one gives `40001`.

Deferred checks may wait for locks, so they are a step of their own before any shard votes. That costs a round trip.

## Adding a key under writes

| option | why not |
| --- | --- |
| A tree with two sources | Every tree has one, and the builder, verification and reverts rest on that |
| Enforce first as `NOT VALID`, then validate | Two swaps, and a merge that ends blocked has already refused production's writes |
| A branch's slow search: a snapshot, with every later commit checked | One doubtful commit starts it over. An application that inserts a child just before its parent would never let a large table finish, and hot rows are not passed on meanwhile |
| **Read once, and let each commit leave suspects** | Chosen |

A suspect is a child's key or a vacated value, and is judged off the loop once its commit is applied. Because any later change makes a new suspect, the reading needs no single snapshot,
and may remember the parents that it has seen. Only in the moments of an attempt are commits judged before they are logged.

## Costs

Two shards of one replica on a node of 1500MB, on eight cores of an overloaded machine, so only the ratios mean much. The child has 1 million rows and an index, and the parent 300,000.

| | seconds |
| --- | --- |
| `merge apply` of an index, in turn with the next line | 1.6, 0.8, 0.8 |
| of a key | 1.2, 0.7, 1.0 |
| of a key, while each new value was looked up alone; the index took 1.2 then | 2.8 |
| `COPY` without a key, and with one | 7.7 and 16.5; 4.6 and 17.7 |
| `COPY` of half as many rows with a key, row by row | 8.6, 8.7, 8.7 |
| The same, staged a piece at a time with one check for each value | 7.3, 8.3, 7.0 |

The reading now sorts a slice's values, and walks along the parents while they lie close together.
Staging in bulk was taken out again (commit 4193cd94). Presumably the parents' locks cost most, since they must be staged between the pieces.

A table without keys pays one test for each row. The builds before and after ran at the same time on the same cores, each with 600 rounds a second of an update by a Zipf key, an insert and a transaction of one update.
Production's shard node and gateway took 2.28, 1.99, 2.25, 2.16 and 2.23 ms of processor time for a round before, and 2.34, 1.96, 2.29, 2.13 and 2.24 after.

On a branch with the placement `single`, 485 of the 491 keys of Lago's `db/structure.sql` were created, in the 181 of its 185 tables that load, and merged.

## Wrong guesses

- That holding a parent's lock means that all its children are in the index. A commit passes its rows on when it is proposed, so one that updates a parent and inserts a child frees the parent early.
  The search now waits for such a commit. The attempt's check had the same hole, since it listed nothing for a child whose parent the same commit wrote.
- That a search for children could take a new snapshot for each slice. An update of an index's later column, or of the primary key, moves a child behind the cursor.
- That only transactions on altered tables meet a new key. The parent is not altered.
- That a deferred key defers the check after `SET DEFAULT`. PostgreSQL makes it at once if the default is the value that went. Random writes found that, in the 11th seed.
- That a large transaction could leave every search for children to a scan off the loop. Cascading updates cannot share one, and 15,000 of them took 34 s.
  A few staged entries are now read on the loop too, and it takes 2.3 s.

## Orphans on a branch

The feed takes no locks, so a branch cannot keep a key: production may delete the parent of any own row. If orphans stopped a rebase, a branch could be stuck through no fault of its own, so only DDL minds them.
Keeping a count current would need the suspects of every fed commit, for each branch. `branch misfits` reads a bounded part of the table instead, and the merge is the judge.

## A search that never ends

With 1.2 million children and no index for the key, a merge swapped under 5 deletes of parents a second. With a pause of 10 ms between deletes it was still `verifying` after 15 s: each delete needs a pass over the table, and the next comes sooner.

| option | why not |
| --- | --- |
| One pass for all the values of a round | The attempt still needs a pause in the deletes as long as a pass |
| A filter of the values that children want | It cannot forget one, and applications delete the children just before their parent |
| Count the children of each value | That is the missing index, in memory and without a bound |
| **Count each new start as a missed moment** | Chosen. After ten minutes the merge is `blocked` and names the remedy, as under large transactions. A single long search never is |

## NOT VALID on a new table

A commit sees a new table's rows without their order, so it can check all or none. It used to check all, which refused rows that came before a `NOT VALID` key: the order of a dump.
Now it checks none, and the rarer write after such a key is refused.

## What a second look found

Two wrong answers: [DDL beside a parent's delete](bugs/a-parents-delete-ignored-its-transactions-ddl.md), and [equal values](bugs/an-equal-key-set-off-no-action.md).
A backfill could also reach its own primary key through a cascade, and is now refused. These held, on two shards of three replicas:

- A TPC-C-like schema of four warehouses kept nine consistency conditions under eight writers, while a merge rebuilt 324,000 order lines and gave them a new key. It swapped at the first attempt.
  Of 4,197 transactions, 6 got `40001`, because the merge gave the table new values.
- Ten writers sent 75,000 statements to a dozen parents, with savepoints, deferral and large transactions, through two stopped leaders and two rebuilds. 1,752 searches found no orphan.
- Of 64 random interleavings of three connections, 63 gave PostgreSQL's waits, errors and rows. In the other a duplicate was refused at once, where PostgreSQL first waits.
- Orphans failed their `COPY` on either side of the swap, and their transaction when a savepoint brought one back. They blocked a head start, and the reverts of a migration's `UPDATE` and of dropped columns and tables.
- Locks on parents outlived a handover, and keys a restore.

A cascade down a chain with no index scans once for each level: 1,000 levels took 7 s on an overloaded machine.
