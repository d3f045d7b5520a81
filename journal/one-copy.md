# A branch answers from one copy

## The problem

On 48 shards the first branch took 152 s, where one copy of a shard's 1.76 GB takes 32 s at the link's 55 MB/s. Each branch
machine took in three copies and passed on two, on two cores, and the branch waited for the last of 144 replicas. A mirror can
be copied again, so only own writes and P need a majority.

## How the others get the seed

Only the first row was built. The rest were weighed by what they need.

| option | for and against |
| --- | --- |
| **Stall at the adoption, copy the same files, then apply the log** | The stall existed already. A stalled replica trims none of its log, so it can always bring a returning peer up to date. Production's checkpoint has the same files, and so is a second source. Each replica builds for itself. |
| Wait, then take a snapshot that holds the built tables | Twice the bytes instead of a build, which cost about the same on the test machines. Nothing says when a developer's last `ALTER` has run, and the seed has one copy until then. It is the fallback when the files are gone. |
| Apply the log to an empty mirror at once, and take a snapshot later | Logs stay short. But an empty replica could then be the only one with the newest log, and would overwrite a lagging peer that holds paused rows. |
| Pass the files along a chain, as before | Both finish together. One at a time moves the same bytes, and makes a majority in half the time. |

## When every copy is lost

No later checkpoint can stand in for the lost one, since the log after it holds changes with their before-images. So the replicas
apply that log to an empty mirror, and then seed again as if they had fallen off production's log. That is right only if no command
in between read the mirror or kept its rows. Reading the code for those gave four, which now wait for a majority: a pause, a swap
of production's, the next adoption, and anything that gives a branch its own primary key, because a write under such a key looks up the
row that it hides. We first missed that a second seed also gives such a branch new trees.

At first a replica gave up only when every peer said that it had nothing ([now the logs can tell](bugs/lost-first-copy-waits-for-an-operator.md)). A majority's word is not enough: a replica that lost its disk
cannot remember having had the seed, and the silent one may hold a pause. Safety does not rest on those answers, though. A replica
that went on without rows stalls at the entry that says a majority has them, and takes a snapshot.

## The lender

A plain TCP stream into one branch machine gave these speeds, for 3 s each:

| senders | MB/s |
| --- | --- |
| one production machine | 70 |
| two streams from that machine | 35 + 39 |
| that machine and another | 66 + 223 |

So the limit belongs to the sender or its link, and differs threefold between machines. A trial of the other follower finds the
better one for the price of a flush, and the copy goes on beside it. Sharing a seed by key ranges could add the slower
lender's speed, a quarter to a half of the time by those figures. It needs two checkpoints at one log position, and files cut at
a key on both sides, and was not built.

## Measured

Three production and three branch machines of 2 cores, under 312 writes a second, one run each. Their links vary from run to run,
and the new builds also have the faster builder and switch, so only the first branch is given.

| layout | before, s | one copy, s | note |
| --- | --- | --- | --- |
| 1 shard, 31.25M rows | 46.1 | 28.0 | 1.96 GB at the trial's 88 MB/s is 22 s |
| 3 shards, 18M rows, three replicas a machine | 20.3 | 8.4 | write p99 rose from 48 ms to 74, against 57 and 35 idle |

With 16M rows (1.06 GB) and no load, a first branch took 11.0, 16.0 and 16.8 s. With one lender held to 24 MB/s it took 11.4,
10.0, 46.0 and 13.3 s. The 46 s was a bug: a trial that outlived its seed left its speed behind, so the next seed made none. The
mended code was not timed. Nor was checking each file as it arrives, apart from the other changes. The processor time for a byte is as it was.

## Later seeds need a majority

At first every seed was adopted with one copy, and reading the code found a loss. A branch knows the rows that it replaced or deleted by
production's keys. When a merge changes those keys, the mirror's old rows say which new key each one became. If the only copy was lost
first, nothing does, and the branch answered again only after a reset.

| option | why not |
| --- | --- |
| Log the replaced row with each own write | Production may change the new key's columns afterwards, and the deleted row would come back. The branch may also have dropped them. |
| Work the old key out from the new rows | Impossible if the merge drops a column of the old key. |
| Hold own updates and deletes until the seed is secured | A first branch would be read-only for as long as the fill takes. |
| Have the merge ask the branch cluster | Production must not wait for it. |
| **Adopt only the first seed with one copy** | Taken. |

The first seed needs no further guard. A merge that changes a key comes from a branch that changed it, and that edit already waits for a
majority. Direct DDL can change a key too, but only of an empty table, where the replaced rows are gone anyway. So the danger was only in
later seeds, and those are not in a hurry: after falling off the log, branches answer from the old mirror meanwhile. The cost is one more
copy's time before they move on, and before a shard that lost its first seed answers. The refusal stays for the loss of a majority's disks.

The fault checker also found that statements failed with `57P03` within milliseconds while a lost seed was taken again. The shard had a leader, which
answered with a final error. It now refuses them as undelivered, so the gateway tries for its usual 20 s.
