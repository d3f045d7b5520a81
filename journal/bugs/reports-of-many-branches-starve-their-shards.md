# After a restart, reports on many branches took all of their shards' time

Found by the project's own test of [a start with the admitted branches](restart-with-the-admitted-branches-kills-branch-nodes-for-good.md), on a folder that 0.2.0 could no longer open.

## How it showed

With 56 branches of 100 tables on a busy machine, the restarted cluster had heap to spare, and no branch took a login. Every shard's loop was in `BranchService.inspect`.

## Cause

A report sized every tree on the shard's loop, which took over a second. A new leader of the catalog asks for reports until all shards answer within a second. Each try added a report
to the loop's queue, faster than the loop made them.

## Fix

A shard makes one report at a time, and all who ask meanwhile share the next (`SharedWork`). It sizes the trees off its loop. The catalog doubles its patience with each try, up to 16 s.

## Tests

`SharedWorkTest`. The same folder was opened by hand before and after the fix. No automatic test holds the sizing off the loop, or the catalog's patience.
