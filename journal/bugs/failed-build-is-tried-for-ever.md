# A branch's failed build is tried again for ever

**Found by:** The project's own records.

**Looked at.** Each thing that waits for such a build, by reading. `branch verify` and DDL end with the build's error. A merge in production is refused. A statement that needs the index
waits for at most an hour, obeys its timeout and a cancel, and then gets `55000`. `branch status` shows the failure.

**No change.** The tries go on every 30 s because the usual cause is a full disk, and the branch then heals by itself once there is room. No wait lacks an end.
