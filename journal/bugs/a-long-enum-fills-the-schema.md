# A long enum fills the schema

**Found by** independent model-run testing of 3419548c.

**How it shows.** Nodes of 768MB with four shards refused about the 90th small table, if each had two columns of an enum of 249 values. 0.2.0 took them.

**Cause.** Each column and default encoded its whole enum, and the limit on a schema counted that as a long constant, 46 times.

**What failed.** We took the weight for a mistake, since all those copies decode to one object. Counted 6 times, 560 such tables fitted, and counted 12 times, 300. At both sizes `ALTER TYPE ... ADD VALUE` on a branch then ended the catalog with `OutOfMemoryError`: that change holds every such table, before and after.

**Fix.** [An enum is encoded once](../enums-encoded-once.md) in each schema and change, and 226 such tables fit.

**Tests.** `AppendixTest`, `SchemaLimitsTest` and the script.

**What is left.** The limit still counts the enum for each column, as `a-long-enum-counts-for-each-column.py` shows. With 200 such tables, the heaps of a shard node and of the catalog each had one copy of it. The count stands for the copies in trees' records, which a change of the enum encodes all at once.
A trial build that did not count columns took 600 tables, but then refused `ADD VALUE` beside one older branch: the branches would have needed 60 MB a shard, and had 37. It would admit schemas whose enum cannot be changed, so the count stays.
