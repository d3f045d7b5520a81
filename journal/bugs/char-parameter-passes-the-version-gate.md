# A parameter of the type "char" passed the version gate

Found by an independent model-run reading of 59f29c08. It was not shown on a cluster of two releases.

**Cause.** The catalogs' letters got a type of their own, which 0.4.0 cannot decode. Their columns asked the gate, but a client could name the type for a parameter, which may go to a shard in a plan.

**Fix.** Until `upgrade finish`, such a parameter gets `0A000`, as in 0.4.0.

**Test.** `DeclaredTypesTest`, which fails without the fix.
