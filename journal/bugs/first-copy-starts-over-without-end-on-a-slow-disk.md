# A first copy started over without end on a slow disk

Found by independent model-run testing of 70dcf0bd. With syncs of 500 ms on the branch nodes, a copy of 60 MB began 26 times in 100 s.

**Cause.** The trial of lenders timed the copy while it was still flushing its store, read 0 MB/s, and let any rival win. The new copy began with the same flush.

**Fix.** Only a window that begins and ends in a download counts. And since a slow disk can still look like a slow lender, from the second change on each lender gets eight times as long as the last before it is tried.

**Tests.** The script of this name.
