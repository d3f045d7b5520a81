package io.anabranch.shard.state;

import io.anabranch.protocol.sql.Reply;
import org.jspecify.annotations.Nullable;

/**
 * How the latest transaction of a gateway's slot ended here, kept so that a retry applies nothing
 * twice.
 */
public record Receipt(
    long sequence, long position, @Nullable Reply reply, long logIndex, long epochMillis) {}
