package io.anabranch.shard.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One switch on this shard. It is UNKNOWN until it begins. Then BUILDING and ARMED alternate, once
 * for each attempt, until SWAPPED or CANCELLED. Between attempts, it may be PAUSED.
 *
 * @param plan null unless the switch is pending
 * @param attempt the armed or swapped attempt, or else the highest that has ended here
 * @param decision meaningful on the decision shard only
 * @param rows how many rows the shadows were built from, once armed
 * @param position the swap's, or 0
 */
public record SwitchRecord(
    long switchId,
    Phase phase,
    @Nullable SwitchPlan plan,
    long attempt,
    Decision decision,
    long longestBlockMicros,
    long rows,
    long position) {

  public static final long NO_ATTEMPT = -1;

  /** The decision records of all attempts: at most one commits, and the others are aborted. */
  public record Decision(long committed, long abortedThrough) {
    static final Decision OPEN = new Decision(NO_ATTEMPT, NO_ATTEMPT);
  }

  static SwitchRecord of(long switchId, Phase phase) {
    return new SwitchRecord(switchId, phase, null, NO_ATTEMPT, Decision.OPEN, 0, 0, 0);
  }

  static SwitchRecord begun(long switchId, SwitchPlan plan) {
    return new SwitchRecord(switchId, Phase.BUILDING, plan, NO_ATTEMPT, Decision.OPEN, 0, 0, 0);
  }

  public boolean active() {
    return plan != null;
  }

  public boolean armedFor(long anAttempt) {
    return phase == Phase.ARMED && attempt == anAttempt;
  }

  public SwitchPlan activePlan() {
    return Objects.requireNonNull(plan, "the switch has ended");
  }

  public SchemaChange change() {
    return activePlan().change();
  }

  /** Returns an attempt's decision, once a {@link ShardCommand.Decide} for it has been applied. */
  public Outcome outcome(long anAttempt) {
    boolean committed =
        decision.committed() == anAttempt || (phase == Phase.SWAPPED && attempt == anAttempt);
    return committed ? Outcome.COMMIT : Outcome.ABORT;
  }

  SwitchRecord armed(long newAttempt, long rowsCopied) {
    return new SwitchRecord(
        switchId, Phase.ARMED, plan, newAttempt, decision, longestBlockMicros, rowsCopied, 0);
  }

  SwitchRecord decided(Decision newDecision) {
    return new SwitchRecord(
        switchId, phase, plan, attempt, newDecision, longestBlockMicros, rows, 0);
  }

  SwitchRecord moved(Phase next) {
    return new SwitchRecord(switchId, next, plan, attempt, decision, longestBlockMicros, rows, 0);
  }

  SwitchRecord disarmed(long ended, long blockMicros) {
    return new SwitchRecord(
        switchId,
        phase == Phase.ARMED ? Phase.BUILDING : phase,
        plan,
        Math.max(attempt, ended),
        decision,
        Math.max(longestBlockMicros, blockMicros),
        rows,
        0);
  }

  SwitchRecord swapped(long blockMicros, long swapPosition) {
    return new SwitchRecord(
        switchId,
        Phase.SWAPPED,
        null,
        attempt,
        decision,
        Math.max(longestBlockMicros, blockMicros),
        rows,
        swapPosition);
  }

  SwitchRecord cancelled() {
    return new SwitchRecord(
        switchId, Phase.CANCELLED, null, NO_ATTEMPT, Decision.OPEN, longestBlockMicros, 0, 0);
  }
}
