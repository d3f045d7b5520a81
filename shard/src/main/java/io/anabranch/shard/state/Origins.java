package io.anabranch.shard.state;

import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.Origin;
import io.anabranch.shard.role.ShardRole;
import org.jspecify.annotations.Nullable;

/** Tells the role the origin of each change, from the entry on at which the log says so. */
record Origins(ShardState state, ShardRole role) {
  void next(long stamp, @Nullable TransactionId transaction) {
    if (state.logsOrigins()) {
      role.attribute(new Origin(stamp, transaction));
    }
  }
}
