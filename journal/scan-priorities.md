# Scans take turns by kind

**The problem.** A shard had one line for each database's scans, so a write that searched for five rows waited for a 25 ms slice of every open query.

| option | verdict |
| --- | --- |
| Put writes first in the one line | They would still wait for the running slice, up to 25 ms, and short queries would gain nothing |
| Run a search's first rows on the shard's loop | A range may hold any number of tombstones, or a costly filter, and the loop cannot be got back |
| More slices at once | It only divides the wait, and takes the cores from the loop |
| **A short first slice, and a line for each kind** | Chosen. Nothing need be estimated: a scan shows that it is short by ending |

A first slice that has not ended gives no page, and the next follows at once. Otherwise every query of a few thousand rows would cost a second round trip, and be read again at a kept instant.
The price is up to three more threads for each database of a shard, and one more hand-over for a long scan.

Median ms of one client, on four shared cores, with one replica and 64 connections that scan another table. One run each:

| | idle, before | beside the scans | idle, after | beside the scans |
| --- | --- | --- | --- | --- |
| Update by the whole key | 1.8 | 2.5 | 1.7 | 2.1 |
| Update five rows by a prefix | 1.8 | 1,613 | 2.0 | 2.6 |
| Update by a unique index | 2.1 | 1,616 | 2.3 | 2.5 |
| Read five rows | 1.5 | 1,612 | 1.0 | 2.2 |
