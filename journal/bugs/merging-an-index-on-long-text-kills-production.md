# An index on long text killed every replica, at every start

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A merge indexed 12,000 texts of 20 KB. All six shard nodes ran out of heap, and the build resumed after a restart.

**Cause.** A key of 16 KB is a block by itself, and a file's index held the whole last key of each block. The writer kept that index on the heap until the file ended, and a merge loaded the top index of 64 files on each of 16 threads.

**Fix.** 

- The index gets the shortest prefix of the next key that parts two blocks. It is an ordinary table to RocksDB.
- Keys that start alike cannot be shortened, so a file ends once its index holds 512 KB.
- Each file records its largest block, and a merge opens only as many runs as fit 2 MB of those.
- The keys that bound files stay on the heap until the build ends. Those over 1 KB are counted for the node, and past a sixth of the heap the build fails, which refuses the merge.
- A new index takes entries of at most 128 KB: see [the branch's case](one-production-row-kills-branch-nodes-for-good.md).

**Test.** `TablesTest.longKeysStayOutOfTheIndex` and `BuildMemoryTest`. The script merges its index.

**Along the way.** A limit on keys alone would not do: a build that is already in the log must end, and 20 KB is a key that earlier releases accepted. The refusal past a sixth of the heap has a unit test only, and has not been seen on a cluster.

## It came back

It came back before 0.6.0 was released, and was found by [running every script](../all-regression-scripts-on-0.6.0.md). With nodes of 768MB that saw 16 cores, the script failed in both runs. On 6 cores it passed, and 0.5.0 passed on both.

A dump of a 334 MB heap held about 830 open runs of merges, at over 300 KB each: 91 MB in `BlockFile.Window`, 110 MB in block readers and their decoders, 42 MB in the files' keys and 16 MB in chunks.
`Merger.mostRuns` allows each task 2 MB of largest blocks. That counts neither those buffers nor the number of tasks, which follows the cores. A bound should come from the task's share of the heap.
By reading, short keys have the windows too, so a small node on many cores may also run out with very many runs. That was not tried.

A file with long keys now records twelve keys as what its reader holds, so 8 such runs are open in a task. Files with short keys record what they did, and a resumed build groups its runs as before. The bound still ignores the number of tasks. Only the script tests this.
