# A long enum fills the schema

**Found by** independent model-run testing of 3419548c.

**How it shows.** Nodes of 768MB with four shards refused about the 90th small table, if each had two columns of an enum of 249 values. 0.2.0 took them.

**Cause.** Each column and default encoded its whole enum, and the limit on a schema counted that as a long constant, 46 times.

**What failed.** We took the weight for a mistake, since all those copies decode to one object. Counted 6 times, 560 such tables fitted, and counted 12 times, 300. At both sizes `ALTER TYPE ... ADD VALUE` on a branch then ended the catalog with `OutOfMemoryError`: that change holds every such table, before and after.

**Fix.** [An enum is encoded once](../enums-encoded-once.md) in each schema and change, and 226 such tables fit.

**Tests.** `AppendixTest`, `SchemaLimitsTest` and the script.
