package io.anabranch.catalog.state;

import io.anabranch.base.SqlNotice;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.Masking;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.SwitchPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's schema switch in progress.
 *
 * @param openAttempt logged before any shard is asked to arm, and 0 again once all have finished it
 * @param failure logged before any shard is asked to cancel
 * @param rider null unless it has asked for the rows of its transaction
 * @param pinnings by shard, the history that a branch takes with its base; null if there is none
 * @param seeding null unless the branch has or gets seed rows, or a merge brings some as parents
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
    @Nullable Rider rider,
    @Nullable List<HistoryRequests.Pinning> pinnings,
    @Nullable Seeding seeding) {
  /** What each shard does to a branch's seed rows, and all that it has afterwards. */
  public record Seeding(List<HistoryRequests.Planting> shards, List<Seed> after) {}

  /** Where the transaction stands whose rows commit with the switch. */
  public enum Rider {
    @WireTag(0x5b1d01)
    AWAITED,
    @WireTag(0x5b1d02)
    PREPARED
  }

  public Switch(long id, DatabaseId database, SwitchPlan plan, List<SqlNotice> notices) {
    this(id, database, plan, notices, 0, 0, 0, null, null, null, null);
  }

  public Switch pinning(List<HistoryRequests.Pinning> byShard) {
    return new Switch(
        id,
        database,
        plan,
        notices,
        openAttempt,
        attempts,
        longestBlockMicros,
        failure,
        rider,
        byShard.isEmpty() ? null : byShard,
        seeding);
  }

  public Switch with(@Nullable Seeding seeds) {
    return new Switch(
        id,
        database,
        plan,
        notices,
        openAttempt,
        attempts,
        longestBlockMicros,
        failure,
        rider,
        pinnings,
        seeds);
  }

  Switch with(Masking masks) {
    return new Switch(
        id,
        database,
        plan.with(masks),
        notices,
        openAttempt,
        attempts,
        longestBlockMicros,
        failure,
        rider,
        pinnings,
        seeding);
  }

  public boolean differsByShard() {
    return pinnings != null || seeding != null;
  }

  public SwitchPlan planOf(int shard) {
    SwitchPlan pinned = pinnings == null ? plan : plan.with(pinnings.get(shard));
    return seeding == null ? pinned : pinned.with(seeding.shards().get(shard));
  }

  public Switch attempting(long attempt) {
    return new Switch(
        id,
        database,
        plan,
        notices,
        attempt,
        attempts + 1,
        longestBlockMicros,
        failure,
        rider,
        pinnings,
        seeding);
  }

  public Switch aborted(long blockMicros) {
    return new Switch(
        id, database, plan, notices, 0, attempts, blockMicros, failure, rider, pinnings, seeding);
  }

  public Switch failed(Failure cause) {
    return new Switch(
        id,
        database,
        plan,
        notices,
        openAttempt,
        attempts,
        longestBlockMicros,
        cause,
        rider,
        pinnings,
        seeding);
  }

  public Switch with(Rider next) {
    return new Switch(
        id,
        database,
        plan,
        notices,
        openAttempt,
        attempts,
        longestBlockMicros,
        failure,
        next,
        pinnings,
        seeding);
  }
}
