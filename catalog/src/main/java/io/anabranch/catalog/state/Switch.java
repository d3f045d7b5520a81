package io.anabranch.catalog.state;

import io.anabranch.base.SqlNotice;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A database's schema switch in progress.
 *
 * @param openAttempt logged before any shard is asked to arm, and 0 again once all have finished it
 * @param failure logged before any shard is asked to cancel
 */
public record Switch(
    long id,
    DatabaseId database,
    SwitchPlan plan,
    List<SqlNotice> notices,
    long openAttempt,
    long attempts,
    long longestBlockMicros,
    @Nullable Failure failure) {
  public Switch(long id, DatabaseId database, SwitchPlan plan, List<SqlNotice> notices) {
    this(id, database, plan, notices, 0, 0, 0, null);
  }

  public Switch attempting(long attempt) {
    return new Switch(
        id, database, plan, notices, attempt, attempts + 1, longestBlockMicros, failure);
  }

  public Switch aborted(long blockMicros) {
    return new Switch(id, database, plan, notices, 0, attempts, blockMicros, failure);
  }

  public Switch failed(Failure cause) {
    return new Switch(
        id, database, plan, notices, openAttempt, attempts, longestBlockMicros, cause);
  }
}
