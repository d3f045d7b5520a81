# A long enum fills the schema

**Found by** independent model-run testing of 3419548c. **Open.**

**How it shows.** Nodes of 768MB with four shards refuse about the 90th small table, if each has two columns of an enum of 249 values. 0.2.0 took them.

**Cause.** Each column and default encodes its whole enum, and the limit on a schema counts that as a long constant, 46 times.

**What failed.** We took the weight for a mistake, since all those copies decode to one object. Counted 6 times, 560 such tables fitted, and counted 12 times, 300. At both sizes `ALTER TYPE ... ADD VALUE` on a branch then ended the catalog with `OutOfMemoryError`: that change holds every such table, before and after. So the refusal stays.

**What would fix it.** Encoding an enum once in each schema and change. That is a new stored format for every shard's log, and was not tried.

**Test.** The script, which is expected to fail.
