# Long edits on many branches ended a branch node or the catalog

**Found by:** A lead of independent model-run testing of b66318f8, and the search for siblings of [long defaults](long-defaults-kill-a-branch-node.md).

**How it showed.** 27 branches with one comment of 900 KB each ended a branch node of 512MB. With a branch node of 6GB, 20 branches with one such default ended a catalog of 384MB.

**Cause.** `BranchRoom` weighed only a branch's edits to tables, with each constant once. Nothing weighed all branches' edits against the catalog's own heap.

**Fix.** Comments, enums and the lineage's copies of constants count too. All edits together may take a quarter of the catalog's heap.

**Tests.** `BranchTest.commentsTakeTheBranchesRoomToo`, and the script, which failed in both ways before. Only the script covers the catalog's limit.
