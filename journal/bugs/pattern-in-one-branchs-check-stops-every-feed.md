# One branch's pattern stopped every feed

Found by independent model-run testing of 70dcf0bd. A check with nested counted repeats ended the feed of all branches at production's next write, with no word in the log or in `branch list`.

**Cause.** The matcher overflowed the feeder's stack while the branch was being charged, and the feeder caught only runtime exceptions.

**Fix.** Trees that cannot be computed count as beyond any budget, so their branches are shed before the write is logged. The feeder also survives an overflow elsewhere, and reports it as its problem.

**Tests.** The script of this name.
