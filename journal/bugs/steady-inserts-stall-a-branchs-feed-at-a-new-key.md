# Steady inserts stalled a branch's feed at a new key

**Found by** independent model-run testing of [the fix for prepared commits](prepared-delete-is-lost-at-anothers-new-key.md), which brought it. No release has it.

**How it showed.** A branch with a key of its own took inserts across shards from 150 clients while another branch merged a new key. Its feed then stood still until the inserts stopped. No row was wrong.

**Cause.** The branch waits for a moment with no prepared write in the table, and commits give way once to make one. But only those that had found a row did so, while inserts counted as prepared writes too.

**Fix.** Every commit across shards gives way.

**Test.** The script, which failed before. `./check` runs it.
