# A small merge among many tables held writes

Found by tracing [the merge of thousands of tables](merge-of-thousands-of-tables-holds-writes.md), on 3419548c. Its journal had left a part of the wait at the swap unexplained.

## How it showed

Production had 2,000 tables of 30 columns, and 32 clients updated one more. A merge that added one column to one table held their writes for up to 680 ms, and so did its revert.

## Cause

After a swap, a shard answers each statement that was planned on the old schema with the whole new one. The gateway decoded every such answer, on the network thread that all that shard's answers share.
So the wait grew with the size of the schema times the statements under way, whatever the merge changed. Earlier measurements had few clients, and profiled only the shard.

## Fix

The decoder remembers the bytes of the last schema, and gives the same object when they come again (`DecodedOnce`). That also covers the sessions that ask for the schema themselves. No format changes.

We did not take the schema out of the answer, since such answers are logged and a second request could meet a lost leader. Nor did we let a write to an untouched table go on under the old schema: its plan may rely on other tables' names.

The slowest write in ms, in alternating runs of one shard with one replica. The 8 cores were otherwise idle, on a busy machine.

| 32 clients | `3419548c`: merge | revert | Now: merge | revert |
| --- | --- | --- | --- | --- |
| One column, among 2,000 tables of 30 columns | **446, 680, 669** | **314, 672, 596** | 124, 94, 152 | 73, 78, 91 |
| 3,000 new tables | **490, 883, 530** | 45, 47, 49 | 105, 83, 130 | 54, 42, 44 |

Each answer still carries the schema's bytes, and the first is still decoded while writes wait. A process keeps the bytes of one more schema.

## Tests

`SchemaTest` fails without the fix. `WireTest` checks that bytes which only begin alike, or are cut short, do not pass for the remembered ones.
