# A merge waited for ever on a leader that could not build

Found by independent model-run testing of 70dcf0bd. Its followers had built, but their disks were slower.

**Cause.** Raft hands over for unfinished work only to a peer that is as quick.

**First fix.** A leader whose build is still failed after 10 s asks for a handover itself, which goes to the best peer however slow. After four tries the merge is refused, with the build's error.

**What failed at first.** Followers with syncs of 400 ms did not take over, so that merge was refused. A handover gave up before they had the last entry. Giving it 2 s got the lead to one of them, and the old leader had it back 0.4 s later, each time. That only held writes, and was taken out.

**Second fix.** The new leader needs 400 ms to commit its first entry, and after two ticks of that it took itself for unable to work, beside a peer that had applied more. Now one that has applied all that it knows to be committed does not give way, for that reason, to a peer with more unfinished work. A handover that was asked for also waits four times its successor's delay, and 2 s at most.

**Cost.** A clean restart beside followers with slow disks can hold writes for that much longer, where it would have ended in an election.

**Tests.** `PlacementPolicyTest`, this script, and `merge-ends-on-a-leader-that-cannot-build.py`.
