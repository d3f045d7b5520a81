package io.anabranch.shard.state;

import io.anabranch.protocol.sql.Reply;
import org.jspecify.annotations.Nullable;

/**
 * How the latest transaction of a gateway's slot ended here, kept so that a retry applies nothing
 * twice.
 */
public record Receipt(
    long sequence, long position, @Nullable Reply reply, long logIndex, long epochMillis) {
  /** Replies may be large, and there is one for each slot, so only the store holds them. */
  Receipt withoutReply() {
    return reply == null ? this : new Receipt(sequence, position, null, logIndex, epochMillis);
  }
}
