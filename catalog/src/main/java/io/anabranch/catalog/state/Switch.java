package io.anabranch.catalog.state;

import io.anabranch.base.SqlNotice;
import io.anabranch.base.WireTag;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's schema switch in progress.
 *
 * @param openAttempt logged before any shard is asked to arm, and 0 again once all have finished it
 * @param failure logged before any shard is asked to cancel
 * @param rider null unless it has asked for the rows of its transaction
 */
public record Switch(
    long id,
    DatabaseId database,
    SwitchPlan plan,
    List<SqlNotice> notices,
    long openAttempt,
    long attempts,
    long longestBlockMicros,
    @Nullable Failure failure,
    @Nullable Rider rider) {

  /** Where the transaction stands whose rows commit with the switch. */
  public enum Rider {
    @WireTag(0x5b1d01)
    AWAITED,
    @WireTag(0x5b1d02)
    PREPARED
  }

  public Switch(long id, DatabaseId database, SwitchPlan plan, List<SqlNotice> notices) {
    this(id, database, plan, notices, 0, 0, 0, null, null);
  }

  public Switch attempting(long attempt) {
    return new Switch(
        id, database, plan, notices, attempt, attempts + 1, longestBlockMicros, failure, rider);
  }

  public Switch aborted(long blockMicros) {
    return new Switch(id, database, plan, notices, 0, attempts, blockMicros, failure, rider);
  }

  public Switch failed(Failure cause) {
    return new Switch(
        id, database, plan, notices, openAttempt, attempts, longestBlockMicros, cause, rider);
  }

  public Switch with(Rider next) {
    return new Switch(
        id, database, plan, notices, openAttempt, attempts, longestBlockMicros, failure, next);
  }
}
