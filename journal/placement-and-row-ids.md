# Placement, and tables without a primary key

## The problem

Of six public applications' schemas none loaded. 311 statements failed on a unique index without the shard key, even on a cluster of one shard, and
`pgbench -i` and TPC-C on a table without a key. The options below were compared by reading the code; none was timed.

## Placement

A table could already live on shard 0, but only if it was named `django_content_type`. The flag became the placement, so stored tables are unchanged. A single table still has a
shard key inside, always its key's first column, so that routing has no second path.

The session's placement travels with each statement, like its time zone. A default that the catalog read would have been simpler, but `SHOW` could not
have told it, and a transaction's preview of its own DDL could have differed from the commit.

| on a cluster of one shard | why not |
| --- | --- |
| Make every new table single | Tables from earlier releases stay sharded, and must take any index too |
| Make a table single when a constraint needs it | Adding and dropping an index would leave a change that no statement describes |
| **Keep the placement, and skip the rules** | Chosen. A future split of that shard must check the rules first |

psql's plain `\d` prints no options, so the placement shows as the table's tablespace. Only psql sees that: a tool that copies schemas would put it in its DDL.

## Row ids

Everything below SQL knows a row by its key, so a table without one gets a hidden key column, and the store, the feed, verification and reverts need to know nothing.

| id | why not |
| --- | --- |
| The whole row | Equal rows are allowed |
| A counter, which branches start at the far end | Every insert depends on shard 0's leases, a restore takes counters back, and nothing can number the rows when a filled table loses its key |
| **A random UUID** | Chosen. It costs 16 bytes in the row and about 18 in each key, and the order of insertion |

As an ordinary column with the default `gen_random_uuid()`, it got the hard cases from existing code. Dropping a key fills it from a seed and the old key, alike on every replica.
Adding a key drops it, the revert window keeps it, and rows inserted meanwhile draw their own.

The key is (shard key, id), not the id alone: locking queries find a row's shard from its key, and a search by shard key stays a range.

## Wrong guesses

- That keys could hold NULL because their encoding can. The translator refuses a NULL key, and knows only layouts, so a layout now says whether its key takes one.
- That the id could stay wholly hidden. Two equal rows that block a new primary key could then only be deleted together. It can be read by name.
- That an empty table could take its shard key from a later primary key. Production may be empty while a branch or an open transaction holds rows on the old key's shards, so it is refused.
