# A follower that waits for a build trims nothing of its log

From the project's own records. It was read again, and not changed.

The [bound on its lag](../bounded-lag.md) counts bytes of builds, not of log, so the log grows with the writes for as long as the follower's build takes. No answer depends on it.
The follower still votes and acknowledges, `status` says what it waits for, and a disk that fills acknowledges nothing new. A snapshot for a long log would be the
remedy, but it needs room for a second copy of the shard just when room is short.
