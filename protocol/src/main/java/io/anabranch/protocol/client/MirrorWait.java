package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.protocol.sql.LostMirror;
import java.util.function.Supplier;

/** Makes a write wait for the next copy, if a branch shard gave one up under it. */
final class MirrorWait {
  /** Each replica that comes to lead may have a copy of its own to give up. */
  private static final int MOST_LOSSES_OF_A_SHARD = 5;

  private MirrorWait() {}

  /**
   * Sends a write on so many shards anew, each time that it is undone for that reason. The shard
   * takes no statement until it has a mirror again, so the router waits as for any that is away.
   */
  static Result around(int shards, Supplier<Result> sent, Supplier<Result> anew) {
    for (int losses = 0; ; losses++) {
      try {
        return (losses == 0 ? sent : anew).get();
      } catch (SqlException | RejectedRowException e) {
        if (!LostMirror.caused(Errors.of(e)) || losses >= shards * MOST_LOSSES_OF_A_SHARD) {
          throw e;
        }
      }
    }
  }
}
