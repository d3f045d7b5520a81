# A lone `COPY` of over 2 GB got `40001` from a failover

**Found by:** The project's own records.

**How it showed.** It was the stated limit of [an earlier fix](lone-copy-fails-at-a-failover.md).

**Cause.** The gateway dropped its file of the sent rows at a fixed size.

**Fix.** It keeps the file for as long as that takes at most a quarter of the free disk.

**Test.** Only the script, which writes gigabytes and is in no check.
