# A rewrite rebases the branches that only look on

## The problem

A merge with `USING amount * 100` cannot be undone on a row, so an older branch cannot show production's later rows in its own schema. It held
as `needs_rebase`, with its whole feed, even if the table had one row and the branch never touched it. With 25 branches, each such merge
sent 24 people to run a command whose outcome was never in doubt.

## Options

These were weighed by reading, since none is on a timed path.

| option | for and against |
| --- | --- |
| Hold only the rewritten table | The branch would have two positions on a shard, which breaks the meaning of P. |
| Each shard takes the new schema as the swap arrives in its feed | No pause in the feed. But a query would see the old schema on one shard and the new on another, and no shard knows of the others' own rows. |
| **The catalog queues an ordinary rebase** | One more switch, on all shards at once, with nothing new on the shards. The feed stands still for that switch. |

The rebase is queued in the same catalog entry that records production's swap. Deriving it from the state instead would also have rebased
every branch that an earlier release had left holding, and a paused one as soon as it resumed.

## What we missed at first

- A rebase takes in all of production's changes, not only the rewrite. A column dropped last week would have vanished from a branch's own rows
  because of an unrelated merge. So own rows in any table that loses values stop it too.
- A merge computes what its branch will adopt from the branch's schema at the swap. A rebase between the two would leave that stale, so a
  merge calls off a rebase that has not begun, and waits for one that has.
- The shards hold before the catalog has recorded the swap. Unless the status counts an open attempt, `branch wait` exits 3 in that moment.

A write that lands between the look at the own rows and the switch is translated like any write under way at a swap.
