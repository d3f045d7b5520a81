package io.anabranch.shard.state;

import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How the release that ran one switch at a time stored a database's latest. It is only read. */
record SoleSwitch(
    long switchId,
    Phase phase,
    @Nullable SwitchPlan plan,
    long attempt,
    SwitchRecord.Decision decision,
    long longestBlockMicros,
    long rows,
    History history) {

  /** The last switch that swapped. */
  record History(
      long switchId,
      long attempt,
      long position,
      @Nullable SwitchPlan plan,
      Map<TableId, Long> rewrittenAt) {}

  DatabaseSwitches upgraded() {
    List<SwitchRecord> records = new ArrayList<>();
    if (history.plan() != null && history.switchId() != switchId) {
      var committed = new SwitchRecord.Decision(history.attempt(), SwitchRecord.NO_ATTEMPT);
      records.add(
          new SwitchRecord(
              history.switchId(),
              Phase.SWAPPED,
              null,
              history.attempt(),
              committed,
              0,
              0,
              history.position()));
    }
    long position = phase == Phase.SWAPPED ? history.position() : 0;
    records.add(
        new SwitchRecord(
            switchId, phase, plan, attempt, decision, longestBlockMicros, rows, position));
    return new DatabaseSwitches(
        switchId,
        records,
        new DatabaseSwitches.History(
            history.switchId(),
            history.plan(),
            history.rewrittenAt(),
            history.plan() == null
                ? TableVersions.NONE
                : TableVersions.NONE.after(history.plan(), /* sparesTables= */ false)));
  }
}
