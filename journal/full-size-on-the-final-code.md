# The cycle at full size, on the final code of 0.6.0

## The questions

A rehearsal with six shards of the full size asks whether the parts that this release has never run across machines work at all: 25 branches, a backup, and a zone lost during a merge.

The run on the reference layout then asks which targets the release meets, when every phase waits for the slowest of 48 shards. Where does the cluster give way, and do more gateways move that point?

## The rehearsal

It ran `667287ec` once, at 312 writes a second a shard. All 190,122,878 rows were right afterwards.

| What ran | Result |
| --- | --- |
| The standard cycle with 25 branches | 16.2 + 20.6 + 26.0 + 0.4 = 63.2 s, and 357 s more to make and rewrite the other 24. Their lag's p99 stayed under 190 ms |
| The undoing, with a third of both clusters' machines and of the catalog cut off for 76 s from the merge's fifth second | The merge ended on the other two zones, after 41 s. The cut held 81 writes for over 300 ms, the slowest for 481. None failed, and the return held none |
| A leader's disk cut to 60 operations a second, at 730 writes a second a shard | The lead moved after 0.3 s. 224 writes took over 300 ms, the slowest 756. In 0.5.0 it was 5.5 s |
| A backup's base of 4.5 GB a shard | 285 s, or 16 MB/s on the slowest shard |

- **Branch followers fall behind a run of rewrites, and then fetch whole snapshots.** Each of 24 branches tried every row of the large table, in turn. A follower repeats each trial, though it writes nothing, and once it is some builds behind, a snapshot is the cheaper way.
  The six machines asked for 22, of 1.9 GB each. A leader that shared its machine with that work took 22 to 67 s for a switch, where the first ones took about 15. They caught up once the run ended. Followers that take a trial's result from their leader would end this, and were not built.
- **One SeaweedFS cluster was no use as the store.** Its master spun on both of its cores from its start, in `KeepConnected`, and a put of 2 MB took 2 s. That probably explains [the slow base of 0.4.0](full-size-with-workers.md#a-backup-faults-and-a-lost-machine) too.
  So both runs use a plain stand-in for S3, which syncs each object as a file on one of several machines. A put takes 60 ms there.
