package io.anabranch.raft;

import java.util.concurrent.CompletableFuture;

/**
 * A read that waits for a majority to answer any later message, and then for an index to be
 * applied.
 *
 * @param serial that of the leader's last message before it came
 * @param index the commit index when it came
 * @param brief see {@link RaftGroup#readBarrierBrief}
 */
record Barrier(long serial, long index, boolean brief, CompletableFuture<Void> passed) {}
