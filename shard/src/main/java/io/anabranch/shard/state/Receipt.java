package io.anabranch.shard.state;

import io.anabranch.protocol.sql.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the latest transaction of a gateway's slot ended here, kept so that a retry applies nothing
 * twice.
 *
 * @param others the shards that this one decided for
 */
public record Receipt(
    long sequence,
    long position,
    @Nullable Reply reply,
    List<Integer> others,
    long logIndex,
    long epochMillis) {}
