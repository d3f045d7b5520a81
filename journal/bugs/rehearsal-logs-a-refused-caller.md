# A node that started on a busy machine warned of a refused caller

**Found by:** The logs of the fault lane `everyday`, in which three starts of branch nodes had it.

**How it showed.** `WARN Services - Refused Knock from rehearsal-BRANCH_SHARD, a BRANCH_SHARD`, and the same for `Forward`. That is the line for a node which asks for more than its credential allows, so an operator would look for an intruder. Nothing else went wrong.

**Cause.** The rehearsal's stand-in for a mirror had an ordinary router, which looks for a detour when a call takes 350 ms. Production passes on no request of the branch cluster, and a real mirror's router never asks it to.

**Fix.** The stand-in has the same router as a real mirror.

**Test.** None of its own, since only the log shows it. `LeaderRehearsalTest` plays the mirror's part.
