# A copy of a cluster could slip past the backup's guard

Found by an independent model-run reading of b47f4217. It was shown on real catalog replicas over fake shards, not on separate processes.

**Cause.** [The guard](copy-takes-over-the-backup-while-the-original-is-down.md) had two gaps. It asked the process's version gate, which on a node with an empty disk starts at 5, and at 5 it admitted the cluster for the whole term. And `backup start` forgot the catalog's places until the next check, up to 5 s later, so a copy of the disks from that spell had none to compare.

**Fix.** The guard asks the version in the catalog's log. `backup start` logs the present places with the backup.

**Cost.** `backup start` waits up to 2 s for a catalog node that does not answer.

**Tests.** `CopyGuardTest`, one for each gap. Both fail without the fix.
