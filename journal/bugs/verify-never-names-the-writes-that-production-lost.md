# `branch verify` never named the writes that production had lost

Found by independent model-run testing of 03e44ccd.

**How it showed.** After production was put back from an older copy, `branch verify` gave up after 225 s, and `branch wait` exited 0 for a row that the branch
lacked. Once production had passed the mirror, a new seed overwrote the only copy of the lost rows.

**Cause.** Positions were compared as if they were of one history. A log that ended before the mirror's position passed for one with nothing new, and one that
did not chain passed for one that was trimmed.

**Fix.** Either is taken as a divergence. The feed stops, and no seed is made. Branches report the problem, `branch wait`, `pause` and `create` fail with it,
and `verify` compares the mirror as it stands. The feed goes on if production's log continues it again. The cost is that branches stand still until all are
dropped, which the manual already asked for.

**Test.** The script, which the checks run.

**Left open.** A `branch wait` in the moment before the feed's next read can still pass.
