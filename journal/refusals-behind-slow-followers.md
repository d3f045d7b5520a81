# Refusals behind slow followers

**The problem.** `OverloadSimulationTest.waitingForTheFollowersDisksIsNoOverload` failed at seed 3: about 2,000 writes were refused, although they waited only for syncs of 200 ms.

**A wrong guess** was that the leader hears of the followers' delay too late. A trace of each look showed it known 1.6 s before the first refusal.

**The cause.** 1,100 requests waited while about 1,300 a second got done, so each took 4.2 syncs. The leader allowed a write two, and refused at twice that.
But a follower has at most eight unsynced messages, so a write also waits for a sync that makes room.

**The choice.** A write is allowed three, so refusals begin at six. A saturated shard whose delay is over 33 ms then accepts up to half as long a queue again.
The wait beyond three syncs was not traced, and a wider window was not tried.
