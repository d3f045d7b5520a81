package io.anabranch.shard.role;

import io.anabranch.protocol.sql.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * Where a change stands in the history of the whole cluster.
 *
 * @param stamp that of its commit, or the shard's own if it is no commit's
 * @param transaction null if it is no commit's
 */
public record Origin(long stamp, @Nullable TransactionId transaction) {}
