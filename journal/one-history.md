# One history

## The problem

A model-run review counted 41 of our 365 bugs as restored, foreign or replaced folders, 11 of them found in an earlier fix. Testing of 0.3.0 added three:
[torn transfers](bugs/snapshots-of-different-moments-tear-transfers.md), [a cancelled merge that swapped](bugs/behind-shard-swaps-a-cancelled-merge.md) and
[an id given twice](bugs/new-branch-takes-a-forgotten-branchs-id.md). Each earlier fix compared two counters. A restore takes a counter back, and work raises it again, so every such check
can be outrun. And nothing compared the shards with each other.

## What we chose

Raft already had a name for a history: the term jumps at random at each cold start and override, so a term and an index name one entry of one history. Only replicas and running gateways used it. Now all do.

**Shards.** Whatever a shard logs on another's word, it logs with a mark of the other's log. If every shard holds every mark that the others have of it, the folders are a consistent cut. A crash could have left that,
so the usual recovery makes it right, even from snapshots of different moments. Otherwise the shard that lacks a mark refuses. `Agreement` makes the comparison, and knows nothing of what the marks were for.

| what is logged | the mark | without it |
| --- | --- | --- |
| A commit's outcome, or its last vote | the other votes | half a commit |
| An abort after an inquiry | the answer | an old folder answers "never voted", and then the latest, which has committed, comes back |
| Forgetting a decision | the other's last conclusion | a copy that is still prepared takes the silence for an abort |
| A swap, pause, resume or start of a branch | all shards, passed round by the catalog | one version with two schemas, or a pause at two cuts |

**The catalog.** An order's id is its count and the low 24 bits of the term, in one `long`. No message or stored record changed its shape, and ids still rise. The catalog keeps the id under which it reached each count,
so "did I give this?" has an exact answer that later work cannot change.

## Options

| option | why not |
| --- | --- |
| One id for the cluster, changed by `restore` | A disk that is put back by hand has the same id. The id must change wherever a fork can begin, and that is every cold start |
| Count or hash the shared commits of each pair | Commits in flight make sound shards differ, it cannot say which side lost, and it knows no swaps |
| Compare the decisions that shards hold | They are forgotten after 2 s, by each side in its own time |
| Note marks on a timer, to catch the loss of a shard's own commits too | Putting back copies of one moment, shard by shard, would fail: the first would note the second's later life. Snapshots of an idle cluster would be refused too |
| Serve nothing until every shard has answered | With one replica every restart is cold, so one dead shard would stop the rest. A shard waits 5 s, and then holds back only the reads and commits that name a shard it has not reached. No shared answer depends on that time |
| Refuse the whole shard | One torn branch would stop all, and could not be dropped. Marks are kept by database |
| Let the catalog's count jump at random | Tables and enums take their 32-bit OIDs from it, and users read merges' numbers |
| Always ask the deciding shard before a swap | It adds a Raft round to the writes that meet a swap. Only a vote that was read from the disk asks |

The cost is one mark in a conclusion's entry for each other shard, one small key written for each shard, and three more rounds to the shards in a switch, outside the time that it is armed. We have not measured it.

## Wrong guesses

- We first meant to forget a decision with the other shard's newest mark. That covers its own forgetting, so snapshots taken a second after the last write would have been refused. The mark is now that of its last conclusion.
- Refusing statements is not enough. A refusing shard still asked about its prepared transactions, heard that they were unknown, and aborted them. Once the other shard was put back too, the marks agreed and the commit was torn. It now asks nothing.
- A test of users from another history failed: the catalog posted its own over them within a second, before its check had looked. It now leaves those with production.
- The catalog's refusal lasted for its term, because a counter could hide the cause. With exact ids it ends when the cause does.
- We thought that marks passed round after a swap would do. Copies taken before they arrived [showed two schemas](bugs/copies-from-a-swap-show-two-schemas.md), so shards now compare the swaps themselves.
- We left a backup's runs and generations as plain counts, since no shard keeps them. But the store does, and a catalog that was put back [gave them again](bugs/older-catalog-overwrites-its-backup.md).

## What is left

- A shard that loses only its own commits is noticed by a mirror or a running gateway, or not at all. So is one whose rows a transaction only read.
- A shard that learns an outcome from a third has only that one's mark. The third has the others', so the loss shows once it is up.
- Ids of tables and columns are plain counts. They are safe in production, since no switch begins on a schema of another history.
- The repair of a shard that has lost a change of schema went once there was a [restore](backups.md): it gave a state that production had never had. The listing of forgotten branches stays, since it is how they are dropped.
