# The outside check of 0.6.0

**No run lost a write or gave a wrong row. The timed run failed:** it missed all three limits on time, and two commands did not succeed.

## The problem

[The lanes](fault-lanes-of-0.6.0.md) know none of this release's features, and `scripts/feature-faults` plays one step at a time. Each feature had its own tests, but they had never all run on one cluster, as separate processes, under faults.

## The method

A model-run tester that wrote none of the product listed the documents' promises, and wrote `scripts/release-faults`. It records every call of psycopg2 and of the command line, and judges that record afterwards.

- **The cluster** has three shards of three replicas, two gateways a side, a backup, and a PostgreSQL 15 to import. Followers always share reads.
- **The clients** are about 40, beside pgbench on Zipf keys at 500 writes a second. Each key has one writer, and a row's columns follow from its version. So one rule judges production, followers, branches, the past and restores: a value must come from a write that did not fail, began before the read's window ended, and was not replaced before it began.
- **Stories** run four at a time, each on its own tables, with their merges and reverts.
- **Faults** come one after another: a kill, a freeze, a cut, a clean restart or an emptied disk, in either cluster or the catalog, and kills and freezes of gateways. All the while one node after another is drained onto a new one.
- **Two restores** end a run, of the middle of an overlap and of a backfill. Each loses a node meanwhile, and the story goes on there.

We chose stories side by side over more steps in `scripts/feature-faults`, since features must also meet each other. The one bug that was found needed two of them. The cost is that faults are not aimed.

## The runs

Each ran once, as `sudo scripts/release-faults record HISTORY --seed SEED OPTIONS`, on a virtual machine of 32 cores. The first three shared their cores with other work, and had only the quick compiler.

| Seed | Commit | Options | Cores | Faults; moves | Calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6001 | `667287ec` | An earlier script | About 2 | 32; 6 | 95,605 | No wrong row. [Starved statements](#statements-over-several-shards-starved), and [mistakes of the script](#what-went-wrong-in-the-check) |
| 6002 | `1b34c59e` | `--seconds 200 --load 0.5` | 10, shared | 20; 5 | 63,196 | No wrong row. **[A seed row failed](#a-lone-seed-row-got-40001)** |
| 6003 | `b77bc049` | `--seconds 60 --load 0.5` | 10, shared | 14; 3 | 47,404 | Every rule held. Times were not judged |
| 6004 | `87d038f6`, after the last fixes | `--seconds 400 --timed` | 8 | 55; 9 | 468,758 | No wrong row. **Failed [on time](#times), and [in two commands](#two-commands-failed)** |
| 6006 | The same product | `--seconds 1 --load 0.5` | 8 | 12; 3 | 48,124 | Every rule held. Times were not judged: 94 of 7,041 writes with no fault in production took over 300 ms, up to 1,177 |

The last run was added because 6004 never read a branch of the past. It is lighter, gives all nodes the same priority, and makes up for none of those failures.

`scripts/feature-faults HISTORY 6005 merge conflict past backfill` also passed on `b77bc049`, with four faults.

## Each promise

Counts are of seed 6004, with 15 merges and 12 reverts. In brackets are the faults and moves that came during the feature's story.

| Promise | How it was checked | Result |
| --- | --- | --- |
| No acknowledged write is lost or changed, and no failed one shows | 1,470,342 values against 169,213 writes. The sum of pgbench's 463,248 | Held |
| A transaction is whole | 57,041 reads of several keys | Held |
| No write waits 300 ms; a failover holds none for 1 s, a clean restart none for 100 ms | [Below](#times) | **Broken** |
| A branch equals production, translated, and never goes back | Live reads, by key and by index. Paused reads against the times of the pause, and not an exact P. One `branch verify` | Held |
| A table is fully old or new | The columns of each `SELECT *` against the merges and reverts | Held |
| A conflict is refused | Only the same migration on two branches | Held |
| A branch's writes are kept, and stay there | Own writes on a live branch, and a test's writes after a request | Held |
| Only the documented errors | 466,703 calls: 37 lost their killed gateway, and 8 transactions got `40001` | Held |
| A command outlasts faults | 209 commands | **Broken twice** |
| History and seed rows commit with the swap, and a revert takes them back (9; 2) | One query reads the column's name, the history and the seed rows, throughout | Held |
| A live statement holds a merge that breaks it, for a minute (18; 4) | Twice. The old code got no error, and the findings had no value | Held |
| An overlap serves old and new code (36; 6) | A renamed table and column, and a fill, under updates, upserts and open transactions. `merge finish` refused. Also after a restore | Held |
| A developer sees no masked value (18; 3) | 786 answers and errors, of live, merged, reverted and restored branches, and of a column that an overlap fills. Equal values stayed equal | Held |
| A reader changes nothing | 1,996 tries, also on restored clusters | Held |
| An import gives each transaction whole and once (11; 4) | Reads while it followed, with a table without a key, a killed command, a branch and restores. Writes and a merge were refused | Held |
| A branch translates without a copy (29; 4) | A type change, a generated column and its index, while production merged and reverted the same type change. Its disk was not measured | Held |
| Followers give no stale or torn read | 201,356 of the reads were theirs, by the metric. A client cannot tell which | Held |
| A branch of the past lacks only tables that it names | Not in this run: it was never made. In 6002, 6003 and 6006, four such branches, read as a developer | Held there |
| A narrowing only scans, and loses no value (4; 1) | Beside a writer of values that do not fit. Such a value blocked a merge in 6001, and got `22003` in three other runs | Held |
| A backfill changes each row once (3; 2) | Killed, then run twice at once beside a merge of its table, and finished again after a restore | Held |
| A large `COPY` is whole or absent (4; 2, while merged) | 30,000 rows about every 10 s, into a table that is merged and reverted | Held |
| A copy from two lenders has every row (15; 3) | 110 MB on slowed links, beside merges and reverts. Every row's checksum. The logs show one shard with several lenders, and all three in 6003 | Held |
| A restore is one instant | Every table, twice | Held |

**Not checked here:** power loss, old, full and damaged disks, TLS and overload, which the lanes play. The retry of a slow swap, upgrades, S3, healing, dumps, views, the console and the SQL dialect, which have their own tests.
A restore met no narrowing, statement check or past on purpose. A cut closes only a node's own port, so the connections that it opened go on.

## Can the check fail?

`scripts/release-faults plant HISTORY` puts 34 errors into copies of a record, one at a time, and requires a named rule to find each. Among them are a stale and a torn read, half a transaction, a swap without its history, an overlap that fills nothing, an unmasked error and a slow write. It found all 34 in the record of 6003.
The stories' own checks are comparisons with one right value, and only one of those is planted. No bug was planted in the product.

## What failed

### A lone seed row got 40001

One story's merge rewrote a table, which rebased another story's branch unasked, in the middle of its `INSERT`. [A script](../regressions/merges/unasked-rebase-fails-a-lone-seed-row.py) showed it at once. [It is fixed](seed-rows.md), and the script passes.

### Times

Only lone writes that wait for no row lock are timed. All nodes, clients and commands shared 8 cores, which were over 90% busy in both samples, so this is close to the overloaded machine that the promise leaves out. Everything but production ran on idle cores only.
That starved the branch cluster, so after 12 of the 17 minutes the tester gave it the usual priority. The first 162 s, on slowed links, are not judged.

| Limit | Before: over it | Longest | After: over it | Longest |
| --- | --- | --- | --- | --- |
| 300 ms, with no fault in production | 16 of 65,791 | 372 ms | 261 of 12,631 | 872 ms |
| 1 s, while a production replica is lost | 0 of 6,955 | 604 ms | 2 of 4,526 | 1,183 ms |
| 100 ms, in a clean restart, until the node has caught up | 158 of 1,972 | 528 ms | 764 of 4,101 | 794 ms |

All 16, and 259 of the 261, wrote two keys, which may lie on two shards. Before the change no write of one key took over 248 ms. Most came beside the large `COPY` or its `DELETE`, and several while a branch waited for a cut.
The worst writes of the restarts came 7 to 30 s after the stop, as the new process started on the same cores, and not at the handover. None of this was traced. The recorder itself never stood still for 60 ms.

### Two commands failed

**A branch of the past was not made in 622 s,** and the tester ended the wait. Its undoing starts over at each change of a branch leader, as the manual says, and has more to undo each time. The starved branch cluster changed leaders every few seconds.
With the usual priority it still began again several times, and stood at 37% at the end. The same happened in 6001, there also to a `branch verify`. It would need to keep its progress.

**`branch create` exited 1** after 89 s, with "no catalog leader answered". The starved catalog had held an election 14 s earlier, and other commands that waited went on. The branch's own switch had finished. That was not traced.

### Statements over several shards starved

In 6001, at a load average of about 200, 117 statements got `57P03` within 11 minutes: "the gateways that write do not confirm the order of their commits". A gateway waits 50 ms for another to hear of a commit, and a reader gives up each instant at which that was missed.
[A script](../regressions/waits/slow-gateway-fails-queries-over-several-shards.py) that slows one gateway held a query for 12 s, against 1.2 s, but has not shown the error. Two gateways that ran in turns showed nothing.

## What went wrong in the check

These were corrected after 6001, whose record therefore breaks four rules.

- The judge expected a filled column to follow later writes without an overlap. That story now has one.
- The script asked that a drained node be empty as `config apply` returns, and the manual allows it longer. It also took a documented refusal, while the new node was down, for a failure.
- It ended commands after 420 s, where the manual gives a cut ten minutes. The limit is now 900 s.

We also guessed that 8 cores would leave the branch cluster enough idle time. A verdict on the times needs machines of its own for production.
