# A dumped check was an hour off under CET

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A valid summer row failed the load of its own dump.

**Cause.** `CET` is a region as a session's zone, and a fixed offset in `timezone()`.

**Fix.** CET, MET, EET and WET are printed as the regions that the zone database links them to.

**Test.** The script `dumped-check-is-an-hour-off-under-cet.py` in `regressions/`.
