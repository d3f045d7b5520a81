# Backing up and restoring

## The problem

There was no backup. [Moments](moments.md) say which entries of the logs make one instant. What was left was who sends what, who remembers how far it has come, and how a new cluster takes it in.
Other databases have reported success after failed writes to the store, skipped files in a resumed restore, and restored half of an import. Those became the tests.

## Who drives

| option | verdict |
| --- | --- |
| Each shard archives by itself, with its progress in its Raft state | Works without the catalog. But moments need one place that hears all shards, users and merges live in the catalog, and expiry needs all shards' bases. Rejected on paper. |
| One archiver node pulls everything, as a mirror does | All bytes pass through one machine. Rejected on paper. |
| **The catalog's leader gives orders that hold all they need, and progress lives only in the store** | Chosen. A replica keeps no state, so members can change, and a worker process can take the orders over. While the catalog is down no moments are fixed. |

An index file is written after everything that it needs, so a crash anywhere leaves only unused files. Nothing is overwritten with other content, but for the pointer to the oldest and newest index, which only serves to notice
that either is lost. So a deposed leader that writes on does no harm, and the store needs no locks or conditional writes.

The log is sent from before the base is taken, and while it is being sent. Otherwise a base that takes hours would outlast the log's retention, and never become usable.

## Sharing pieces between bases

Files are cut into pieces of 2 MB that are named by their hash. File names would not do, since an export numbers its files anew. Small pieces also keep the store's interface to whole objects.

The first plan was "skip a piece if the store has it", with a sweep of unlisted pieces. A sweep by a paused leader could then delete a piece just after a new base had counted on it. Now a base takes pieces only from the
newest finished base, and puts new ones under its own number. A piece that is once unused stays unused, so a sweep is safe however late it runs.

Expiry counts the time that the backup has run, on monotonic clocks. By the wall clock, one jump forward would have deleted all but the newest base.

## Restoring

| option | verdict |
| --- | --- |
| Replay through the new cluster's Raft logs | Half-restored tables would be in production's state, and need a gate in every path that reads. Everything is written twice. Rejected on paper. |
| Install a whole store as a Raft snapshot | Brings along prepared transactions, receipts and switch ids of the old history. Rejected on paper. |
| **Each replica rebuilds in a store of its own, stages the trees, and one log entry takes them** | Chosen. It is the mirror's path: the same trees, builder and staging. The base is fetched once for each replica. |

The trees' ids follow from the restore's id. With fixed ids, a replica could have taken trees that a failed restore to another time had left. A replica that lacks them at that entry asks for a snapshot.

A replica that moves takes no staged trees along. When `config apply` moved the only replica between the rebuild and that entry, nobody had them, and the shard never answered again.
The new cluster is empty, so a move has no hurry: each command now refuses while the other is under way.

## Stopping

At first `stop` ended the backup at once, without the last three seconds of writes. But people stop a backup just before they delete the cluster.
A wait inside the request would not survive a failover, and a client gives a request up after three seconds. A wait in the command line would leave out users of the API.
So `stopping` is a logged state, which the leader ends once it has saved a moment that holds the highest stamp of then. A broken backup must be stoppable too, so a lasting problem ends it as `cut_short`.

## What went wrong

- An index's name first held only its earliest time. A clock that jumps back inside one index then hides that index's other moments from the search. Names now hold both ends.
- The pointer first named only the newest index, so the loss of the oldest looked like expiry, and `verify` passed.
- A new leader read the indexes strictly, so one damaged file stopped the backup for good. It now takes ages from the next sound index, and sends a new base if it cannot tell how far the log was saved.
- The first test against SeaweedFS passed, but the server's log showed two refused uploads, which the retries had hidden. A test of 1,010 uploads with no retries then failed.
  By default the client sends its checksum after a chunked body. With the checksum in a header, none of the 1,010 failed. We did not look for the cause inside the server.

## Speed

`scripts/backup-speed` loads accounts with 256 bytes of text, and has 32 clients each insert a charge and update its account, chosen by a Zipf law. It checks the sums of every result.
The first table is from 32 idle cores, with 2 shards of 3 replicas, 4M accounts, spells of 5 s and a folder on the same disk. Restores had one replica, so one node took all 1,125 MB.
Two builds ran alternately, three times each. Our time limit cut every run off after these steps.

| | aim | measured |
| --- | --- | --- |
| writes at risk, at 4,200 to 4,900 commits/s | 10 s | at most 2.7 to 3.0 s |
| write p99 beside a base, at 1,000 commits/s | 1.25 times idle | 0.78, 0.87, 0.88, 0.92, 1.01 and 1.24 times. Idle was 11 to 15 ms, just after the load, so a small cost could hide |
| `cp` of the same files, and a sync | | 0.87 to 0.91 s |
| `restore`, before 9726dddb | 80% of that speed | 3.09 to 3.42 s, or 29% |
| `restore`, after it | | 1.66 to 1.87 s, or 52% |

The restore was furthest off, for two reasons, which the replica's log tells apart:

| change | before | after |
| --- | --- | --- |
| Fetch eight files at once on a node, and not one for each shard | 0.95 to 1.18 s | 0.71 to 0.83 s |
| Do not check every block again at both stagings. The sender has, and each piece has a checksum | 1.45 to 1.65 s | 0.33 to 0.39 s |

The fetch now beats `cp`. The rest is staging the trees twice, and half a second for the command and the catalog's stages. We expect those not to grow with the data, but have not run a larger restore.

The other two figures are from 8 cores of a machine with two to four times as much work as cores, so they are low.

- **Replay**, aiming at 100,000 changes/s on a shard: 1M changes took 4.9, 5.4 and 5.7 s, or 175,000 to 205,000 a second. They were 40,000 commits of 20 changes, and one large delete. A cold process made only 56,000 a second over 30,000 changes in commits of two.
- **Against PostgreSQL**, aiming at twice its speed: with 1M accounts, in one run, copying a `pg_basebackup` and starting it took 0.62 s, and our restore 2.4 s. That restore is a plain copy of 395 MB against our 280, so even at the disk's speed we would gain only 1.4 times. Twice needs smaller files.

### Past the page cache, and S3

These are from 8 shared cores of a machine with twice as much work as cores. Two shards of one replica restored 839 MB. The builds ran alternately, and every result's sums were checked.

| | through the cache | past it |
| --- | --- | --- |
| `restore` from a folder | 2.74, 2.71, 2.76 s | 2.18, 2.01, 1.91 s |
| the shard nodes' processor time | 11.4, 9.6, 8.8 s | 5.3, 5.7, 5.2 s |
| `restore` from SeaweedFS on loopback, once | 5.2 s | 4.7 s |

`cp` and a sync took 0.72 to 0.98 s, so the restore had 43% of its speed, and the aim is still missed. About 1 s is outside the fetch. The first queries then find a cold cache.
Writing past the cache was reverted. Each file is fetched on a new thread, and `DirectFile` keeps 292 KB outside the heap for each thread until the collector finds it, so a large restore could outgrow a node's memory. We read that in the code, and did not measure it. It needs threads that last.
Sending the base took 11.2 s to the folder and 15.8 s to S3. PostgreSQL was not timed again.

Over ten minutes at 1,000 commits/s, with three replicas, the writes at risk were those of 1.9 s at the median and 3.0 s at most.
