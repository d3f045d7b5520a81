# What the fixes of 0.3.0 cost

The figures are the median and range of three alternating runs on 32 EPYC cores, with two shards of three replicas and 2 million rows. Rates are of `pgbench -M prepared -c 8` for 5 s:

| | 0.2.0 | 0.3.0 | why |
| --- | --- | --- | --- |
| `UPDATE` by key, a second | 3,370 (3,366-3,444) | 3,266 (3,232-3,317) | Not traced |
| the same with a subquery on a table | 2,288 (2,244-2,410) | 1,295 (1,261-1,298) | It first chooses its instant. |
| the same without, on a branch | 3,005 (2,999-3,272) | 1,702 (1,653-1,823) | It is noted for the check of backfills. |
| `SELECT` by key, a second | 7,286 (7,084-7,510) | 6,483 (6,389-7,025) | Not traced |
| a session's advisory lock and unlock, a second | 2,999 (2,867-3,146) | 1,142 (1,114-1,244) | The lock is logged. |
| three scans with `upper(text) LIKE`, s | 5.8 (5.8-7.0) | 6.9 (6.9-7.1) | Probably the count of each row's steps |
| `COPY` in of a million rows, s | 2.8 (2.6-2.9) | 2.8 (2.7-2.8) | |
| `COPY` out, s | 1.4 (1.4-1.6) | 1.7 (1.6-1.7) | Not traced |
| a merge that rewrites and indexes the table, with no writes, s | 3.0 (2.9-3.4) | 2.8 (2.7-3.3) | |

A write in a transaction now waits for a follower's answer. Timed in the same way just before and after that fix and others beside it, on 200,000 rows, transactions of two updates went from 2,373 (1,982-2,377) a second to 1,808 (1,790-1,948).
Those on one hot row, lone writes and reads stayed within their ranges.
Under writes on a full machine with 48 shards, small merges take two to three times as long, since the shards take turns. The copies of serial counters and the later fixes to reads were timed likewise. Serial inserts went from 3,570 (3,506-4,038) a second to 4,023 (3,000-4,193), and keyed updates, subqueries and `FOR UPDATE` also showed no cost beyond that spread.
While a shard's log takes over 300 ms under writes, merges and production's DDL wait. Not timed: what idle nodes now send and sync, and the second pass of a locking cursor.
