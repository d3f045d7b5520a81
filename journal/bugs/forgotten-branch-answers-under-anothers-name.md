# A branch that returns with older shards answers under another's name

**Found by** independent model-run testing of c8bfc312. **Open.**

**How it shows.** Branch `x` is dropped and made again, and the branch cluster is then put back from before that. `branch list` says that the new `x` is lost, and lists the old one as `forgotten-ID`. But the old one answers as `x`, and not under that name.

**Cause.** Gateways ask the shards for a name, so that they work without the catalog, and only the catalog has renamed it.

**Not tried.** It needs a log entry that renames a branch on its shards. Dropping it unasked was weighed: where the catalog is the older side, that would lose own writes.

**Test.** The script, which is expected to fail.
