# A branch replica that replayed 0.3.0's entries showed wrong rows

Found by the project's own run of all scripts on f45e0d7d. The script of this name had not been run since 0.4.0, as it asked for a variable that no document named.

A branch replica was down while 0.3.0 rebased branches over changes of key. After the upgrade it applied those entries, and later led. A paused branch then had 483 rows too many and lacked 374, and a live one lacked 320.

**Cause.** There are two. Since 0.4.0, a replica that replays such entries numbers its trees differently from 0.3.0. In 0.4.0 the peers' digests showed that at the first build, and the replica fetched a snapshot.
[A fix of this release](returning-branch-node-makes-both-peers-discard-their-stores.md) then ignored all older digests on branch shards, because 0.4.0's may be of trees that lacked their rows.

**Wrong guess.** We first took the different numbers for this release's own. With its digests deleted, 0.4.0 showed the same 483 rows too many, twice.

**Fix.** When a folder from before 0.4.0 is upgraded, its branch replicas' digests are kept. The late replica is outvoted again, and fetches a snapshot. No cost.

**What stays.** The numbering itself was not traced. So a replica that stays down while its peers go from 0.3.0 through 0.4.0 to this release is not compared with those digests. That is by reading.

**Test.** The script of this name, which needs a built 0.3.0. It failed twice without the fix.

**Its price.** By a second reader's account, 0.3.0 could also note digests of trees that lacked a seed's rows. Two such notes make a sound late replica give up its store, as they did under 0.4.0.
