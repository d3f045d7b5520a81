# A second merge that grew a row killed both clusters' nodes

**Found by:** A lead from independent model-run testing of 70dcf0bd, which expected too large a message in the feed.

**How it showed.** Two merges each added 30 MB to a row of 7.5 MB. On nodes of 768MB the branch node ran out of heap as it built the second, and production at the mere request. Nodes of 3GB took three such merges, and their feed carried the row's delete.

**Cause.** The limit of 32 MB is for each change, so rows could grow without end. A build holds a row in several buffers, and the request's sample of growth held five copies.

**Fix.** The sample compresses only the start of a long row. A build fails if it grows a row past both 40 MB and an eighth of its heap. Making such a row a misfit would have changed what logged entries do.

**Test.** `BuildMemoryTest`, and the script.
