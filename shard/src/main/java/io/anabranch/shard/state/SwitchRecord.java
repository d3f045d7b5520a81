package io.anabranch.shard.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A database's latest switch on this shard. BUILDING and ARMED alternate, once for each attempt,
 * until SWAPPED or CANCELLED.
 *
 * @param plan null once the switch has ended
 * @param attempt the armed attempt, or else the highest that has ended here
 * @param rows how many rows the shadows were built from, once armed
 * @param decision meaningful on the decision shard only
 */
public record SwitchRecord(
    long switchId,
    Phase phase,
    @Nullable SwitchPlan plan,
    long attempt,
    Decision decision,
    long longestBlockMicros,
    long rows,
    History history) {
  public static final long NO_ATTEMPT = -1;

  static final SwitchRecord NONE =
      new SwitchRecord(
          -1,
          Phase.CANCELLED,
          null,
          NO_ATTEMPT,
          Decision.OPEN,
          0,
          0,
          new History(-1, NO_ATTEMPT, 0, null, Map.of()));

  /** The decision records of all attempts: at most one commits, and the others are aborted. */
  public record Decision(long committed, long abortedThrough) {
    static final Decision OPEN = new Decision(NO_ATTEMPT, NO_ATTEMPT);
  }

  /**
   * What outlasts a switch: the last one that swapped.
   *
   * @param plan for the transactions that were saved before it
   * @param rewrittenAt the schema version that last rewrote each table's values
   */
  public record History(
      long switchId,
      long attempt,
      long position,
      @Nullable SwitchPlan plan,
      Map<TableId, Long> rewrittenAt) {}

  public boolean active() {
    return plan != null;
  }

  public boolean armedFor(long id, long anAttempt) {
    return switchId == id && phase == Phase.ARMED && attempt == anAttempt;
  }

  public SwitchPlan activePlan() {
    return Objects.requireNonNull(plan, "the switch has ended");
  }

  public SchemaChange change() {
    return activePlan().change();
  }

  /** Returns an attempt's decision, once a {@link ShardCommand.Decide} for it has been applied. */
  public Outcome outcome(long id, long anAttempt) {
    boolean committed =
        (switchId == id && decision.committed() == anAttempt)
            || (history.switchId() == id && history.attempt() == anAttempt);
    return committed ? Outcome.COMMIT : Outcome.ABORT;
  }

  SwitchRecord begun(long id, SwitchPlan newPlan) {
    return new SwitchRecord(id, Phase.BUILDING, newPlan, NO_ATTEMPT, Decision.OPEN, 0, 0, history);
  }

  SwitchRecord armed(long newAttempt, long rowsCopied) {
    return new SwitchRecord(
        switchId, Phase.ARMED, plan, newAttempt, decision, longestBlockMicros, rowsCopied, history);
  }

  SwitchRecord decided(Decision newDecision) {
    return new SwitchRecord(
        switchId, phase, plan, attempt, newDecision, longestBlockMicros, rows, history);
  }

  SwitchRecord disarmed(long ended, long blockMicros) {
    return new SwitchRecord(
        switchId,
        Phase.BUILDING,
        plan,
        Math.max(attempt, ended),
        decision,
        Math.max(longestBlockMicros, blockMicros),
        rows,
        history);
  }

  SwitchRecord swapped(long blockMicros, History newHistory) {
    return new SwitchRecord(
        switchId,
        Phase.SWAPPED,
        null,
        attempt,
        decision,
        Math.max(longestBlockMicros, blockMicros),
        rows,
        newHistory);
  }

  SwitchRecord cancelled(long id) {
    return new SwitchRecord(
        id,
        Phase.CANCELLED,
        null,
        NO_ATTEMPT,
        Decision.OPEN,
        id == switchId ? longestBlockMicros : 0,
        0,
        history);
  }
}
