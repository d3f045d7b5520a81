# A long `IN` list killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `id IN (499,000 values)`, within the limit on tokens, ended a gateway of 512MB.

**Cause.** A statement was charged 12 times its text, but a number of seven characters becomes a term, a constant, two compiled formulas and a key. The cache of statements was weighed by text too.

**Fix.** A statement is charged 200 bytes a token if that is more, while it is parsed (`StatementMemory`), and gets `53200` when the budget ends. A gateway of 512MB takes about 500,000 tokens.
The cache uses the same measure, up to a sixteenth of the heap. A named portal is charged for the statement that it keeps alive. The list is compiled once, not twice.

**Test.** `GatewayLimitsTest.aListIsChargedByItsTokens`.

**What failed, and what is left.** The test's list of 300,000 values, which the gateway accepts, then killed the shard node of 768MB: each of its 8 shards decoded and compiled a copy of the plan.
Sharing the decoded plan was not enough. A histogram showed 2.8 million closures, so the shards of a node share the compiled plan too (`Compiler`).
Each shard still gets its own copy of the plan's bytes, and a node does not count plans. Several such lists at once, or one for dozens of shards on a small node, may still exhaust it.
