# Unapproved merge requests took all of production's threads

Found by independent model-run testing of 70dcf0bd. Five requests stopped the scans of other tables.

**Cause.** For the estimate of disk, a leader converted at least a row at each end of a table, with a billion steps for each column. Every retry started another.

**Fix.** All of a request's rows share one budget of steps, of about a second, which also ends a row half way. A shard runs one sample at a time, and answers without one if eight wait. Steps and not time bound it, so that a busy machine gives the same estimate. Sampling only cheap changes would have lost the estimate for `repeat`, which is what the sample is for.

**Tests.** `GrowthSampleTest`.
