# A shard corrects the choice of an index

**The problem.** The planner goes by rules, so any index that fixes more parts wins. Where one value is in most rows, that index looks every row up, at about 25 times the cost of scanning it.
Merging one took an unchanged query from 24 to 2,779 ms, and the diff had no warning.

| option | verdict |
| --- | --- |
| Statistics in the gateway | Not built. A plan is kept for all values of its parameters and all shards, and the right way differs by both. Plans would also stop being a function of the schema |
| Estimate before every scan | Not built. A short read would pay for several estimates, and under a `LIMIT` no estimate says where the matches lie |
| Count entries with bounded probes | Not built. Counting a range of the primary key costs as much as scanning it |
| Start again on the other way | Not built. A scan would have to hold its rows back until it was sure, and a `LIMIT` over 48 shards wants the first of them early |
| **Send the runners-up along, and let them race once the planned way has met 256 rows** | Chosen |

The store's sizes of ranges drop the hopeless rivals. Among the rest, the one that has cost least goes next, and one that cannot end early counts as having cost its estimate. So a wrong estimate costs time and never a row,
and the tests feed it random ones. The keys that were given are remembered, up to 16,384, and the way that gives the next goes on alone.

A rival that lacks the wanted order holds its matches, sorted as the planned index would give them. Statements that lock do the same, since two that locked in different orders would deadlock.
Past 16 MB such a rival gives up, or for mere locks gives up the order. A rival also shows the filter rows that the planned index would have hidden, so an error on one of those is passed over.

## A race must be repeatable

A query that loses its replica runs again on another, and passes over the rows that were sent if their checksum is the same. The first race broke that: its order depended on the store's estimates, which differ among replicas,
and on the clock, since each slice began a new turn. One of 14 open cursors failed with `40001` when a leader was killed. No answer was wrong.

Dropping the rivals from queries of several pages would have given back the whole gain for exports. So turns now outlast slices, each page carries the estimates, and the second run goes by those.
The order can still differ, and the query then fails as before, if only one of the replicas is short of memory for the keys that were given, or has not finished a rival index.

## Measured

300,000 rows on two shards of three replicas, on three cores of a busy machine. `status` is `paid` in 99% of them, and there is an index on `carrier_id`. The new indexes are on `(status, created)` and `(created)`.
Best of five, in ms, one run of each build. Differences under two times mean little.

| | without them, two runs | with them, before | with them, now |
| --- | --- | --- | --- |
| Count one carrier's paid rows since a date | 34; 84 | 1,262 | 39 |
| Count the paid rows | 60; 56 | 1,383 | 73 |
| Sum over eleven months | 39; 36 | 947 | 74 |
| The first ten paid rows by key | 13; 7 | 1,063 | 13 |
| Six rows by an unindexed column, `ORDER BY created LIMIT 10` | 29; 30 | 726 | 75 |
| One carrier's paid rows by date | 20; 20 | 958 | 26 |
| Update six paid rows | 47; 78 | 1,891 | 48 |
| Count the rare status | 36; 39 | 17 | 10 |
| The first ten of it by key, all at the table's end | 31; 41 | 17 | 22 |

A race costs up to about twice the best way, as the fifth and the last rows show. A scan that has changed over also looks each match up among the keys that were given.

## What is left

- **The order of a join's tables still goes by rules.** An index on a common value can make the large table come first, and all its matches then travel to the gateway. Only the scan of that table is corrected. Mending it takes a second plan, and estimates at the gateway.
- Reads that go [in one request](linked-reads.md) have no rivals. They decline after about a thousand rows, and then run with them.
- A scan that a transaction's large staged writes cover is estimated without them. An index with misfits is neither left nor taken.
- The cost of a lookup is a constant, measured in memory. On a cold store it is far higher, so an index is kept somewhat too long there.
