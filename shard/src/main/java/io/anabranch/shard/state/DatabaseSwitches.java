package io.anabranch.shard.state;

import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A database's switches on this shard. Each one that begins says which earlier ones the catalog
 * still drives. The others have ended everywhere, so they need no record.
 *
 * @param newest the highest id that has begun. A lower one that has no record has ended.
 */
public record DatabaseSwitches(long newest, List<SwitchRecord> records, History history) {
  static final DatabaseSwitches NONE =
      new DatabaseSwitches(-1, List.of(), new History(-1, null, Map.of(), TableVersions.NONE));

  /**
   * What outlasts the switches.
   *
   * @param switchId the last one that swapped
   * @param plan its plan, from the version that it left, for transactions that were saved before it
   * @param rewrittenAt the schema version that last rewrote each table's values
   */
  public record History(
      long switchId,
      @Nullable SwitchPlan plan,
      Map<TableId, Long> rewrittenAt,
      TableVersions versions) {}

  /** Returns a switch's record, which is UNKNOWN for as long as the switch may still begin. */
  public SwitchRecord get(long switchId) {
    for (SwitchRecord record : records) {
      if (record.switchId() == switchId) {
        return record;
      }
    }
    return SwitchRecord.of(switchId, switchId > newest ? Phase.UNKNOWN : Phase.CANCELLED);
  }

  public List<SwitchRecord> active() {
    var active = new ArrayList<SwitchRecord>();
    for (SwitchRecord record : records) {
      if (record.active()) {
        active.add(record);
      }
    }
    return active;
  }

  /** Returns whether a replica may be building shadows. */
  public boolean building() {
    return records.stream().anyMatch(record -> record.active() && record.phase() != Phase.PAUSED);
  }

  /** Returns the one switch that is armed, if there is one. */
  public @Nullable SwitchRecord armed() {
    return records.stream().filter(record -> record.phase() == Phase.ARMED).findAny().orElse(null);
  }

  /** Returns the pending switches that the catalog had given up when it planned this one. */
  public List<SwitchRecord> supersededBy(long switchId, SwitchPlan plan) {
    return active().stream()
        .filter(
            record -> record.switchId() < switchId && !plan.earlier().contains(record.switchId()))
        .toList();
  }

  DatabaseSwitches with(SwitchRecord changed) {
    List<SwitchRecord> next = new ArrayList<>(records);
    next.removeIf(record -> record.switchId() == changed.switchId());
    next.add(changed);
    return new DatabaseSwitches(newest, List.copyOf(next), history);
  }

  DatabaseSwitches with(History next) {
    return new DatabaseSwitches(newest, records, next);
  }

  DatabaseSwitches begun(long switchId, SwitchPlan plan) {
    Set<Long> earlier = plan.earlier();
    List<SwitchRecord> kept = new ArrayList<>(records);
    kept.removeIf(record ->
        record.switchId() < switchId
            && record.switchId() != history.switchId()
            && !earlier.contains(record.switchId()));
    // An earlier switch that has yet to arrive must not pass for one that has ended.
    earlier.stream()
        .sorted()
        .map(this::get)
        .filter(record -> record.phase() == Phase.UNKNOWN && !kept.contains(record))
        .forEach(kept::add);
    return new DatabaseSwitches(Math.max(newest, switchId), kept, history)
        .with(SwitchRecord.begun(switchId, plan));
  }
}
