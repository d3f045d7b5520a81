# A leader whose loop spun was never replaced

**Found by:** The project's own records.

**How it showed.** It was reasoned, not seen: heartbeats go on while one task uses the processor for ever.

**Cause.** Only a task that hardly used the processor counted as blocked.

**Fix.** A task that has had 10 s of processor time counts as blocked too, so the leader hands over. Processor time is used, so that a busy machine does not trip it.

**Test.** `ThreadLoopTest.aTaskThatSpinsComesToCountAsBlockedAtEveryLook`. The handover is the one for any blocked loop, and was not run for this cause.
