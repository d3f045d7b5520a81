# A failed flush made branches report lost writes

Found by independent model-run testing of 70dcf0bd. After one failed sync on production's leader, `branch wait` said that production had lost writes, and advised dropping every branch.

**Cause.** A read of the log confirmed the lead and then waited for up to a second. If the replica went back to its durable state meanwhile, it answered with a log shorter than the mirror's.

**Fix.** An answer that would mean lost writes confirms the lead again after the wait.

**Tests.** The script of this name.
