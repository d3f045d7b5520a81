# A join within one shard key, in one request

An invoice with its customer and lines took three round trips, the first of which also fixed an instant. A list of 20 invoices, each with a subquery over its lines, took 21.
The floor is one trip and one confirmation of the leader, which is what a read by key costs.

| option | verdict |
| --- | --- |
| Send the tree, and run the operators on the shard | Not built. Placed plans hold closures and the session's functions, and joins would take the shard's memory. |
| Send at once the reads whose keys are known | Not built. The customer's key is in the invoice's row, so it is still two trips, and no help to subqueries. |
| The shard follows keys from one read to the next, and the gateway pairs the rows | Chosen. |

The shard runs the plans that it would have been sent one by one, on one snapshot. The gateway's operators are unchanged, and take their rows from the answer.
That answer has no instant to come back to, so nothing may be missing from it. Hence a read may depend on one earlier read only, and also runs for a row of NULLs, which an outer join can make.

The shard reads more than a lazy query might. So it declines on any error about values, and past 256 KB of work, and the query then runs as before. Nothing remembers a decline: it wastes about a thousand rows' reading.
The keys are not known when the shard decides which prepared transactions to wait for, so it waits for all that wrote those tables, and declines after 10 ms.

The change is b953bb13; [performance.md](figures-before-0.6.0.md#joins-and-scans) has its figures. The join went from 1.6 to 2.5 times a read by key, for one client, to 1.1 to 1.6.
The generated comparison with PostgreSQL found one mistake before it landed: `OFFSET` was not applied to the answer's rows.

Independent model-run testing compared 6,620 more generated joins with PostgreSQL, over keys of mixed types and a transaction's own writes, on production and on a branch. 1,857 went in one request.
None was wrong, and [two failed at a merge](bugs/query-of-own-writes-failed-at-a-merge.md). 17,350 joins beside commits across shards, merges, reverts and three killed nodes saw no half of a transaction.
