# A merge waited for ever on a leader that could not build

Found by independent model-run testing of 70dcf0bd. Its followers had built, but their disks were slower.

**Cause.** Raft hands over for unfinished work only to a peer that is as quick.

**Fix.** A leader whose build is still failed after 10 s asks for a handover itself, which goes to the best peer however slow, and may take 2 s. The first try used the ordinary handover, and the script still failed: that gives up before a follower with syncs of 400 ms has the last entry.

**Tests.** The script.
