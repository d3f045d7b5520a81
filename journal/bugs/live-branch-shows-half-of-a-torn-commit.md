# A live branch showed half of a commit that production had torn

Left by the fix of [an earlier bug](torn-production-is-not-named-by-up-or-a-branch.md), which only named the problem in `branch list`.

**How it showed.** One production shard and the branch cluster were put back to before an `UPDATE` of both shards. Production refused, but a live branch showed the update on one shard, for good.

**Cause.** Each mirror was a true copy of its shard, and nothing told the branch cluster that the shards disagreed.

**Fix.** Each page of the change log says whether its shard is whole, torn or not yet compared. The branch shard logs a change between the first two, and refuses statements on all but paused branches while the last word was "torn".
So silence changes nothing: branches of a sound production answer while it is down, and those of a torn one go on refusing. Until the first page comes, the branch is like any whose shard lags.

We did not have the catalog tell the branch shards, since it is on no data path and may be down. Nor does a mirror that is ahead of its shard get an exception: it may still be too old to hold the lost half.

**Test.** The script.
