# A long parameter for many shards killed their node

**Found by:** The project's own records.

**How it showed.** A cursor whose condition had a value of 8 MB ended a node of 768MB with 48 shards. Statements that ended at once did not, which is why the first script passed.

**Cause.** Each shard kept the parameters' bytes and their decoded values for as long as its scan or write lasted, in no account.

**Fix.** The shards of a node share both from 64 KB on, and count them once while any holds them. Without room the statement gets `53200`.

**Test.** `StatementRequestsTest`, `MemoryAccountTest`, and the script.
