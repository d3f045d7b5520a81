# A migration's history commits with the swap

## The problem

Up to 0.5.0 a schema and its history moved at different times, in both directions. The feed brought a branch other people's history without their edits. A merge brought
production edits without their history, until somebody ran `record-migrations`. Guards guessed what had happened in between, from timestamps, printed SQL and hashed names.
By a model's labels, 49 of the 380 bugs that 0.5.0 fixed were of this kind, and 12 of those came from a fix.

An outside check then destroyed production's values with default settings and no fault ([the bug](bugs/unrecorded-migration-runs-again-and-destroys-values.md)). In one form the product's own
automatic rebase did it, so no advice could help. [An earlier entry](ddl-in-transactions.md#the-history-table) had kept history out of merges to keep the promise that a branch's writes never reach production.
That promise had no exception only on paper: `record-migrations` copied the same rows, with no review.

The options below were weighed by reading, and only the chosen ones built, but for one that is marked. None is on a timed path.

## Into production

| option | why not |
| --- | --- |
| A gateway runs the statements as the rider of the merge's switch, as with DDL in a transaction | Such a rider belongs to the whole switch: giving up cancels hours of building, and it holds its locks for up to 20 s. A merge would also need a gateway |
| The swap's log entry writes the rows | The feed, backups, snapshots and open transactions would each have to learn of a second kind of commit |
| The catalog is an SQL client | It would hold locks between requests, and would have to join the gateways' order of commits |
| The request to arm brings the rows, and the shard prepares them as a rider of that attempt | chosen |

The attempt already has what was needed. It is a gate for every commit, it ends within a bound, and the next one costs nothing. So a lock in the way, a write to the history, a new leader and a
dead catalog all just end the attempt. Who waits for the rider's rows makes it ask for ABORT after about 100 ms, and fails with `40001` after about 200 ms if no decision comes.

The catalog works the rows out anew for each attempt, in its turn, and each shard checks by a digest that the tables are still as they were read. Rows of a table that the same switch alters are
given in the new schema. In the old one, a Django migration that renames `client` and adds a new `client` would break the unique key.

The rider writes through the same locks and keys as any statement, and no foreign key acts: a revert that removes a permission must not cascade into the application's rows. [Seed rows](seed-rows.md) go the same way,
under a narrower gate than "nobody else writes this table".

## One rule for conflicts

For each migration that a branch has touched, production must hold just the rows that the branch started from. Alembic's and golang-migrate's rows all count as one migration. The same rule, with
before and after exchanged, is the revert. It needs no base in the catalog, and no times. Rows alone miss one case: Rails lists a migration that production has undone and run again just as before, so a late undo of it would drop
the old column and leave the new. So the names in the merges since the base count too.

We first meant to let Alembic's independent heads merge side by side. A merge revision can run a third head that the other side has run too, and the rows do not show that. So any two moves conflict.

One more case looked like a guard, and is the same rule. A tool lists what is pending, an automatic rebase then brings one of those migrations, and the tool runs it. With serial ids its row is simply a second one.
So a row that repeats the last of its migration conflicts.

**Wrong at first:** we dropped a write that left a row as it was. The generated test, by somebody who had not written the feature, failed on one seed of 40 with no fault. One branch undid a migration and ran it
again, another only undid it. The second's `DROP` was left out as a twin, and its `DELETE` committed. Now such a row counts as touched, also across a rebase. And the three-way merge may leave out no edit of a
branch that has written history: two migrations would be listed for one effect, and a revert of the first would take it from both.

The cost: a stacked branch must migrate again once the lower one has merged. Most of the old guards ended with that advice anyway.

## Onto a branch

| option | why not |
| --- | --- |
| Freeze the mirror's history trees for each branch | A rebase would have to catch the mirror between one merge's rows and the next's. It may be past that already |
| Keep before-images in the overlay as the feed changes those tables | A new seed has no changes, only rows |
| Make the tables wholly the branch's own | Nothing would tell the base from the branch's writes, for the diff or for a reset |
| The catalog reads production's rows at the base, and the switch pins them in a tree that takes the mirror's place | chosen |

Own writes lie over a pin as over any fed table, so edits, resets and `branch verify` hardly changed. A rebase replaces the pin and the own rows together, which is where Flyway's ranks get new numbers.
The rank repair, a task that followed every rebase, is gone. A new branch of a database with such tables costs one more switch before it opens.

**Built, and failed:** filling the pins when the switch begins. No batch can write a tree that it makes, and the branch node stopped at the first branch. They are filled by the swap.

0.5.0 kept a branch's batch number if it was above production's. A rebase renumbers batches, so the statement and with it the revision would change under an approval. Now it is always the next number.

The tester also had a `TRUNCATE` of the history pass beside an `ADD COLUMN`. Any merge that shortens a history now warns, and one that empties it and drops nothing is refused.

On two shards of three replicas, a transaction that held the history's new key for 15 s cost the merge 13 attempts and not its build. One client's writes to the merged table took 34 ms at worst, against 20 ms before (one run, 100 rows).

## What is left

- A branch from 0.5.0, or from before an unusual table was first named, is fed that table until its next rebase.
- An own row that refers to a content type or permission which the branch made keeps the branch's id after the merge. `record-migrations` used to rewrite those.
- A test's `TRUNCATE` of the history beside a migration that drops something gets only the warning.
- `catalog.drive` is not yet split by its jobs.

## What became of the tests

The bugs' files name tests of `MigrationToolsTest`, which took 847 s. The real tools are now in five classes on three replicas (`MigrationToolCase`), Django's tables in `ContentTypesTest`, and the rest in `MigrationHistoryTest`.
About 35 tests held one guard each. Their cases now end in the one refusal or cannot arise, and eight stand for them in `aMigrationThatBothSidesHaveRunNeedsANewBranch`.
Sixteen scripts that expected a stacked branch to merge, or a refusal only at the recording, now pin that refusal (`stacks.expect_refusal`): the branch, the reason, both the request and the rebase, and an unchanged production. The script of an interrupted recording went with the step.
