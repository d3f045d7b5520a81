# A branch cluster that was put back took writes to a locked branch

Suspected by independent model-run testing of 70dcf0bd, and then seen: for as long as it was watched, writes passed while `branch status` said `locked`.

**Cause.** The catalog told the shards of a lock once, and never compared.

**Fix.** From version 6 the marks that it reads every 5 s name each shard's unlocked branches. It locks again one that it lists as locked, and audits that.

**What stayed.** Writes passed until that look. A lost `branch unlock` leaves the branch locked, until the command is run again.

By reading, a shard cannot close that gap alone, since its copy is the same as after a plain restart. It would have to hear from the catalog after every start before it takes a branch's writes, and branches would then take none while the catalog is down. That was not built then, and [is now](put-back-branch-takes-writes-until-the-next-look.md).

**Tests.** `LostLockTest`, and the script.
