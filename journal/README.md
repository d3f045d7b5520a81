# The journal

One file for each design decision: the problem, what was tried, the numbers, and what went wrong. Entries tell of the code as it
was then. [The docs](../README.md#documentation) describe it as it is.

[bugs/](bugs) has one file for each bug: who found it, how it showed, its cause, its fix and its test. Most are named after the script under
[regressions/](../regressions) that shows them.

## Storage and building

| Entry | Decision |
| --- | --- |
| [everything-is-a-tree](everything-is-a-tree.md) | Indexes, shadows, derived tables and pauses are one mechanism |
| [store-layout](store-layout.md) | Where trees live in RocksDB |
| [row-format](row-format.md) | Widening an integer changes no stored byte |
| [stored-formats](stored-formats.md) | Explicit tags, and tests that hold a release's bytes and folders |
| [bounded-batches](bounded-batches.md) | Any batch is applied in bounded memory |
| [translator](translator.md) | One compiled function turns an old row into a new one, everywhere |
| [builder](builder.md) | A table is built as of the build's start |
| [sst-files-in-java](sst-files-in-java.md) | The builder reads and writes table files itself |
| [building-in-chunks](building-in-chunks.md) | The builder works on chunks of rows |
| [generated-builds](generated-builds.md) | Generated code makes a build's ordinary rows and entries |
| [quick-packing](quick-packing.md) | A build looks for repeats only at the fields that have them, for larger files |
| [narrowing-in-place](narrowing-in-place.md) | A merge checks a narrower number where it lies |
| [other-migrations](other-migrations.md) | What migrations other than the standard one take, and why |
| [direct-builds](direct-builds.md) | Large builds go past the page cache, and a leader leaves them to its followers |
| [kept-indexes](kept-indexes.md) | A merge keeps the indexes that it does not touch |
| [in-place](in-place.md) | A merge that changes no stored byte copies no row |
| [damaged-lenders](damaged-lenders.md) | Every copied block is checked, and a damaged lender is told |

## Staying out of the way

| Entry | Decision |
| --- | --- |
| [compactions](compactions.md) | Compactions pay for their processor time, and neither a drop nor a purge rewrites more than it must |
| [own-families](own-families.md) | A large tree gets a column family of its own, and moves there if it grows |
| [fetch-or-build](fetch-or-build.md) | Fetching built ranges from peers gained nothing, and was taken out |
| [read-back](read-back.md) | Each built file is read back as soon as it is written |
| [copies](copies.md) | The worker fetches and checks large files, on connections of its own |
| [worker](worker.md) | Builds run unpaced, in a process of the idle class |
| [one-budget](one-budget.md) | One budget paces a node's background work. It replaced the next four |
| [quiet-builds](quiet-builds.md) | The first pacing of the builder |
| [write-pressure](write-pressure.md) | Pacing by commit latency |
| [short-builds](short-builds.md) | Gentle starts for flushes and compactions |
| [stalls-under-a-quota](stalls-under-a-quota.md) | Pacing by stalls, where low priority protects nothing |
| [admission](admission.md) | A saturated shard refuses new work |
| [brake](brake.md) | A brake for all background work |
| [prompt-or-thrifty](prompt-or-thrifty.md) | Prompt where processors are idle |
| [a-cold-cycle](a-cold-cycle.md) | A cold shard's disk gets its background work in small requests |
| [no-disk-on-the-loop](no-disk-on-the-loop.md) | A miss is fetched elsewhere, and the row starts afresh |
| [scan-priorities](scan-priorities.md) | Scans take turns by kind |
| [what-holds-a-write](what-holds-a-write.md) | What holds a write |
| [pages-on-their-way](pages-on-their-way.md) | Backups, restores and the past share one pool of pages |

## Replication

| Entry | Decision |
| --- | --- |
| [own-raft](own-raft.md) | Our own Raft, and not a library |
| [one-history](one-history.md) | Shards remember how far each other had come, and orders carry their history |
| [restart-gate](restart-gate.md) | A restarted replica does not trust its disk |
| [placing-leaders](placing-leaders.md) | One policy places leaders |
| [warming-followers](warming-followers.md) | A follower warms up before it leads |
| [compiling-without-guesses](compiling-without-guesses.md) | A new leader keeps its compiled code, and a merge leaves the lead where it is |
| [backlog-in-a-merge](backlog-in-a-merge.md) | Compactions wait for a build, and a busy leader's own build is waited for |
| [a-busy-loop-in-a-merge](a-busy-loop-in-a-merge.md) | Catching up takes thinner slices while requests queue, and hot rows are fetched only from the disk |
| [leading-in-a-merge](leading-in-a-merge.md) | The lead goes to the first replica that has built, and what a handover costs on real machines |
| [one-bad-machine](one-bad-machine.md) | Lost packets count as a delay, a pile of requests moves the lead at once, and a dead process is not waited for |
| [gathering-requests](gathering-requests.md) | A leader reads each request as it comes, and misses the cache without exceptions |
| [waiting-for-a-quick-disk](waiting-for-a-quick-disk.md) | A leader waits for a quick disk, since a trip to another thread costs more |
| [refusals-at-the-peak](refusals-at-the-peak.md) | A leader refuses nothing while it only does its usual work slowly |
| [cheaper-steps](cheaper-steps.md) | What is left of a write's cost, and why gathering does not help |
| [a-gateway-in-a-backlog](a-gateway-in-a-backlog.md) | A warm gateway's compiler gives way |
| [short-outages](short-outages.md) | Outages that Raft does not see |
| [handshakes-at-failover](handshakes-at-failover.md) | Nodes stay connected, so a new leader needs no handshake |
| [backlog-at-failover](backlog-at-failover.md) | A new leader takes resent writes a few at a time |
| [idle-connections](idle-connections.md) | Those connections need no pings |
| [node-transport](node-transport.md) | How nodes prove who they are, and copy files |
| [refusals-behind-slow-followers](refusals-behind-slow-followers.md) | Refusals behind slow followers |
| [founded-once](founded-once.md) | The layout remembers that a shard was founded |

## Transactions

| Entry | Decision |
| --- | --- |
| [commits](commits.md) | A commit is applied once, on all shards or none |
| [one-round-commits](one-round-commits.md) | All shards vote at once, the acknowledgement waits for positions, and a hot row is held for no Raft round |
| [large-commits](large-commits.md) | A large transaction is staged, committed and drained |
| [one-instant](one-instant.md) | Logical stamps let a query read all shards at one instant |
| [branches of the past](branches-of-the-past.md) | Pause at the present, and undo the log in the freeze |
| [backups](backups.md) | The catalog orders, followers send, and a restore rebuilds beside the store |
| [cuts-beside-slow-shards](cuts-beside-slow-shards.md) | A cut waits for one round of the slowest shard's log |
| [moments](moments.md) | The change log is cut at a stamp, and a time only labels it |
| [locking-cursors](locking-cursors.md) | A cursor that locks runs once, and only the plain form skips changed rows |
| [hot-rows](hot-rows.md) | A lock passes on before its commit is applied |
| [saved-transactions](saved-transactions.md) | Open transactions outlive their leader |
| [orphaned-locks](orphaned-locks.md) | A waiter finds out whether a lock's owner is gone |
| [cost-of-a-write](cost-of-a-write.md) | What a write costs the leader |
| [batches-by-backlog](batches-by-backlog.md) | One message in flight, a spare follower, and the compiler's flags again |
| [fewer-steps-in-a-write](fewer-steps-in-a-write.md) | Fewer packets and syncs for a write, and a gateway that rehearses |
| [reads-on-followers](reads-on-followers.md) | Followers serve a loaded leader's short reads, with no clock |
| [bulk-loads](bulk-loads.md) | `COPY`, in and out, and how its work left the shard's loop |
| [shared-row-locks](shared-row-locks.md) | A lock's mode is its kind, and a row has one queue |
| [views](views.md) | A view is normal text, with ids where the names go |
| [foreign-keys](foreign-keys.md) | Checks that can be worked out again from the writes, and a search for orphans that no write starts over |
| [writes-in-a-snapshot](writes-in-a-snapshot.md) | Writes at REPEATABLE READ |

## Branches

| Entry | Decision |
| --- | --- |
| [first-branch](first-branch.md) | Where the first branch's seconds went |
| [bounded-lag](bounded-lag.md) | A follower whose builds queue up hurries, or takes a snapshot |
| [first-copy](first-copy.md) | A seed stays in the node, on BoringSSL, and awaited work has a branch machine first |
| [the-join-and-the-flush](the-join-and-the-flush.md) | What a first copy waited for on real machines: a join below lesser work, a flush that was priced too high, and a lead that went back and forth |
| [filling-from-the-leader](filling-from-the-leader.md) | After two lenders, followers take a snapshot of their leader, so production lends each table once |
| [two-lenders](two-lenders.md) | Two replicas' files are stacked into one table, so a slow lender only sends less |
| [cutting-the-seam](cutting-the-seam.md) | Their files are cut at one key, in place of a compaction |
| [lines](lines.md) | Large files bypass Netty, and a branch node rehearses its first branch |
| [one-copy](one-copy.md) | A first branch answers from one replica's copy |
| [each-branch-pays](each-branch-pays.md) | Changes are priced before they are logged, and a branch that cannot pay is held |
| [tables-by-demand](tables-by-demand.md) | A first branch answers before its large tables have come |
| [two-slow-first-branches](two-slow-first-branches.md) | Why a small table answers late after a load, and three replicas copy slowly |
| [feed-costs](feed-costs.md) | What the feed costs, and how it catches up |
| [one-build-for-a-migration](one-build-for-a-migration.md) | The statements of a migration share one build |
| [no-copies](no-copies.md) | A branch computes cheap rewrites as it reads, and its trees pass to a merge's new rows |
| [masks](masks.md) | Masks are a translation before a branch's edits, and what else had to be kept from telling a value |
| [branches-across-merges](branches-across-merges.md) | Other branches stay fed through a merge |
| [reversible-conversions](reversible-conversions.md) | They go on only across an exact conversion |
| [bystanders](bystanders.md) | Otherwise they are rebased, if that is harmless |
| [known-by-the-branchs-key](known-by-the-branchs-key.md) | A branch hides rows by its own primary key, so hidden keys never move |
| [reset-as-a-switch](reset-as-a-switch.md) | A reset is a schema switch |
| [own-rows-and-unique-values](own-rows-and-unique-values.md) | A production row that clashes with an own row is a misfit |
| [locked-branches](locked-branches.md) | A locked branch is refused by its shards |
| [serial-values](serial-values.md) | Serial values on a branch that is being fed |
| [verifying-against-production](verifying-against-production.md) | A branch is verified against production at P |

## Merges

| Entry | Decision |
| --- | --- |
| [head-starts](head-starts.md) | A merge is built while it is reviewed |
| [overlap](overlap.md) | Old names and fills are part of the stored table, like a revert's hidden columns |
| [checking-statements](checking-statements.md) | Gateways keep statements as templates that can be planned without values, and the swap asks them once |
| [three-way-merge](three-way-merge.md) | Schemas merge by identity and by value |
| [merges-that-compose](merges-that-compose.md) | A merge goes by the steps of an edit |
| [swap-under-transactions](swap-under-transactions.md) | A swap translates open transactions |
| [fastest-replicas](fastest-replicas.md) | A merge waits only for its fastest replicas |
| [merges-side-by-side](merges-side-by-side.md) | Merges of different tables build together; pauses, estimates, direct DDL, and what a small merge costs |
| [reverts](reverts.md) | What a merge destroys stays in hidden columns, and a revert is one more switch |
| [many-tables](many-tables.md) | A merge of 2,000 tables |
| [catalog-drivers](catalog-drivers.md) | The catalog's drivers restart from the top |
| [backfills-in-batches](backfills-in-batches.md) | Backfills in batches |
| [updates-as-edits](updates-as-edits.md) | A migration's UPDATE as an edit |

## SQL and clients

| Entry | Decision |
| --- | --- |
| [sql-parser](sql-parser.md) | A parser written by hand |
| [one-algebra](one-algebra.md) | Queries are trees over variables, placed by rules |
| [applications-accepted](applications-accepted.md) | Rails, TPC-C, public schemas and prepared joins, checked independently |
| [arrays](arrays.md) | Arrays are types, and the catalogs' types are aliases |
| [linked-reads](linked-reads.md) | A join within one shard key is one request, whose rows the gateway pairs |
| [racing-indexes](racing-indexes.md) | A shard lets other indexes race the planned one, once that proves long |
| [brief-reads](brief-reads.md) | A scan of a few dozen cached rows runs on the loop |
| [scans-from-files](scans-from-files.md) | Long scans read the files, under the entries still in memory |
| [catalog-queries](catalog-queries.md) | Catalog queries are planned, not recognized |
| [ddl-in-transactions](ddl-in-transactions.md) | DDL and rows in one transaction |
| [seeing-sessions](seeing-sessions.md) | Gateways ask each other about their sessions |
| [rows-that-stay-behind](rows-that-stay-behind.md) | A merge request judges a branch's writes by their effect |
| [accepting-the-data-fixes](accepting-the-data-fixes.md) | Other forms of the bugs that 0.4.0 fixed, and the three that showed |
| [history-with-the-swap](history-with-the-swap.md) | A migration's history commits with its schema |
| [seed-rows](seed-rows.md) | A migration's INSERT is an edit, and travels with the history |
| [migration-tools](migration-tools.md) | What eight migration tools needed to run with their defaults |
| [enum-types](enum-types.md) | Adding or renaming an enum's value rewrites nothing |
| [enums-encoded-once](enums-encoded-once.md) | A schema or change holds a long enum once, and why the limit still counts it for each column |
| [array-parameters](array-parameters.md) | Array parameters without an array type |
| [corrections-and-stored-expressions](corrections-and-stored-expressions.md) | Stored expressions keep their meaning when a function is corrected |
| [passwords](passwords.md) | One token gives two SQL passwords |
| [gateway-threads](gateway-threads.md) | A virtual thread and a blocking socket for each client |
| [one-thread-for-a-statement](one-thread-for-a-statement.md) | Sessions resume on the network's thread, which makes a gateway a third cheaper |
| [jvm-pauses-and-cold-starts](jvm-pauses-and-cold-starts.md) | The JVM's collector and warm-up |
| [moving-replicas](moving-replicas.md) | Members in the ballot, and a layout that every node keeps |
| [the-real-upgrade](the-real-upgrade.md) | Dropping the gates for 0.4.0, and testing against real releases in place of a made-up one |
| [version-gate](version-gate.md) | Two releases side by side, and one logged step between them |
| [memory-of-a-node](memory-of-a-node.md) | A node's memory counts the JVM and malloc's gaps |
| [command-line-start-up](command-line-start-up.md) | Starting the command line quickly |
| [placement-and-row-ids](placement-and-row-ids.md) | Tables on a single shard, and random ids where there is no key |
| [cost-of-the-first-features](cost-of-the-first-features.md) | What the new planner, locks and history marks cost a plain statement |
| [dumps](dumps.md) | Letting pg_dump read a cluster |
| [json-time-and-inet](json-time-and-inet.md) | json, time and inet |
| [loading-a-dump](loading-a-dump.md) | Loading a dump |
| [importing](importing.md) | Following a running PostgreSQL |
| [sequences-and-domains](sequences-and-domains.md) | Sequences and domains |

## Tests and runs

| Entry | Subject |
| --- | --- |
| [simulation](simulation.md) | The simulation runs the real classes |
| [random-stories](random-stories.md) | The simulation draws its work too, and a model of the manual judges it |
| [one-queue-of-tests](one-queue-of-tests.md) | CI builds once, and runs all else side by side |
| [cheaper-checks](cheaper-checks.md) | Where the tests' processor time goes, what each step saved, and `./check --changed` |
| [modelling-branches](modelling-branches.md) | Two models of a branch |
| [bugs-found-by-faults](bugs-found-by-faults.md) | The outside checker, and what it found |
| [last-check-of-the-promises](last-check-of-the-promises.md) | An independent record of clients under faults, after the fixes of 0.3.0 |
| [final-check-of-the-promises](final-check-of-the-promises.md) | The same for 0.4.0. Elections in the catalog put healing off, and on the final code clean restarts missed their 100 ms |
| [fault-lanes-of-0.6.0](fault-lanes-of-0.6.0.md) | Each kind of its lanes on 0.6.0, and every rule that broke |
| [outside-check-of-0.6.0](outside-check-of-0.6.0.md) | Its features side by side, under faults and moves. No wrong row, but missed times, and a branch of the past that was never made |
| [earlier-fault-runs](earlier-fault-runs.md) | Its runs on earlier code |
| [baseline](baseline.md) | The commit that later versions are measured against |
| [slower-merge](slower-merge.md) | A slower merge that a quiet host did not show, and an alter that is not traced |
| [figures-of-0.4.0](figures-of-0.4.0.md) | The cycle against 0.3.0, and what was not measured again |
| [figures-before-0.6.0](figures-before-0.6.0.md) | The figures that the manual gave until 0.6.0 |
| [old-and-new-in-turn-0.6.0](old-and-new-in-turn-0.6.0.md) | Every run of 0.6.0 beside 0.5.0, the baseline and the peers |
| [earlier-measurements](earlier-measurements.md) | Runs on one machine, by commit |
| [measurements-of-features](measurements-of-features.md) | Small merges, reverts, backfills, failovers and large tables, each as it was built |
| [first-run-on-many-machines](first-run-on-many-machines.md) | What 64 machines showed |
| [forty-eight-shards](forty-eight-shards.md) | What 48 shards and 1.5 billion rows showed |
| [twelve-shards](twelve-shards.md) | The shorter cycle on twelve shards |
| [twelve-shards-with-workers](twelve-shards-with-workers.md) | What the worker and batching gain on twelve shards |
| [runs-at-scale-before](runs-at-scale-before.md) | The first release's figures on many machines |
| [stragglers](stragglers.md) | A follower copies beside a slow leader, a slow follower copies in place of building, and fills give way |
| [settling](settling.md) | Why settling took half a minute more, and 95 s more at full size |
| [full-size](full-size.md) | Why 48 shards took 292 s where twelve took 120, and what a later run on twelve still missed |
| [documents-that-disagreed](documents-that-disagreed.md) | Twenty places where the documents of 0.2.0 disagreed |
| [loosened-tests](loosened-tests.md) | Tests that had been loosened |
| [all-regression-scripts-on-0.6.0](all-regression-scripts-on-0.6.0.md) | What 610 scripts that CI leaves out showed |
| [planted-bugs-in-features](planted-bugs-in-features.md) | Bugs planted for the check of the features |
| [midway-check-of-the-promises](midway-check-of-the-promises.md) | The midway check of 0.4.0's promises |
| [twelve-shards-with-a-brake](twelve-shards-with-a-brake.md) | Twelve shards, with a brake |
| [full-size-with-workers](full-size-with-workers.md) | Release 0.4.0 on 48 shards: 145 s, the peak carried, and why some writes are still slow. On twelve: 25 branches, and a backup beside faults |
| [where-the-time-goes-in-0.5.0](where-the-time-goes-in-0.5.0.md) | Release 0.5.0 on 48 shards, measured independently: 202 s where the machines allow 30, and why the peak fails |
| [full-size-after-the-first-changes](full-size-after-the-first-changes.md) | Where the time goes halfway to 0.6.0, on 48 shards |
| [twelve-shards-after-the-second-changes](twelve-shards-after-the-second-changes.md) | Where the time goes once the copy and the builds are quicker, on 12 shards |
| [full-size-on-the-final-code](full-size-on-the-final-code.md) | Where the time goes in 0.6.0 on 48 shards: two cycles, an overload, 25 branches, a backup and a lost zone |
| [faults-at-the-peak](faults-at-the-peak.md) | What six faults cost writes on many machines, before and after |
| [cost-of-the-fixes-in-0.3.0](cost-of-the-fixes-in-0.3.0.md) | The fixes of 0.3.0, timed against 0.2.0 |
| [cost-of-the-fixes-in-0.5.0](cost-of-the-fixes-in-0.5.0.md) | The fixes of 0.5.0, timed against 0.4.0 |
| [waits-on-one-machine](waits-on-one-machine.md) | Restarts, failovers and swaps against their promised times |
| [leads-of-queries](leads-of-queries.md) | What came of the suspicions about queries |
| [leads-of-branches](leads-of-branches.md) | What came of the suspicions about branches and migrations |
| [leads-of-limits](leads-of-limits.md) | What came of the suspicions about limits |
| [leads-of-backups](leads-of-backups.md) | What came of the suspicions about backups, disks and clocks |
| [leads-of-machines](leads-of-machines.md) | What came of the suspicions about machines and upgrades |
| [leads-of-merges](leads-of-merges.md) | What came of the suspicions about merges and access |
| [leads-of-writes](leads-of-writes.md) | What came of the suspicions about writes and clients |
| [two-timeouts](two-timeouts.md) | Tests that failed now and then, and why |
| [documents-of-0.4.0-that-disagreed](documents-of-0.4.0-that-disagreed.md) | Twenty-nine places where the documents of 0.4.0 disagreed |
