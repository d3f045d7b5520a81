# A merge waited for ever on a leader that could not build

Found by independent model-run testing of 70dcf0bd. Its followers had built, but their disks were slower.

**Cause.** Raft hands over for unfinished work only to a peer that is as quick.

**Fix, in part.** A leader whose build is still failed after 10 s asks for a handover itself, which goes to the best peer however slow. After four tries the merge is refused, with the build's error.

**What failed.** Followers with syncs of 400 ms still do not take over, so that merge is refused and does not go on. A handover gives up before they have the last entry. Giving it 2 s got the lead to one of them, and the old leader had it back 0.4 s later, each time. That only held writes, and was taken out.

**Tests.** `merge-ends-on-a-leader-that-cannot-build.py`.
