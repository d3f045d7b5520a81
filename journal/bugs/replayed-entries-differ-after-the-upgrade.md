# A branch replica that replayed old entries after the upgrade differed from its peers

From the project's own records. The changelog asked for an upgrade with no merge under way, which does not help a replica that lags.

## How it showed

Under 0.2.0 a replica was down while a new primary key was merged. It applied that entry under 0.3.0. The branch then showed other rows when that replica led than when a peer did.

## Cause

Fixes had changed what four kinds of entry do, and nothing in an entry said which release had logged it: the merge of a new key, the drop of a column of the old key, the drop of a generated column with its input,
and an own write under a key of the branch's own. The records named the first three; the fourth came out of comparing the two releases' code.

## Fix

A shard's `Rules` are part of its replicated state. Every log starts with those of 0.2.0, and the first leader of this release logs `Upgrade` before anything else. `FirstHolds` keeps the old handling of hidden keys for the entries before that one.
`Upgrade` plans no pending switch anew, since one may be armed across the restart.

## Tests

`ReplayedEntriesTest` withholds that entry, and expects the old results. The script does it with a real 0.2.0.

## What did not work

The flag in a branch's anchor looked like a ready gate. But a branch keeps its anchor until its next DDL or rebase, so an old branch would have kept the old bugs across new merges.
