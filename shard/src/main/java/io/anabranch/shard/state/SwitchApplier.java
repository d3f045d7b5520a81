package io.anabranch.shard.state;

import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.state.SwitchRecord.Decision;
import io.anabranch.shard.state.SwitchRecord.History;
import io.anabranch.store.Batch;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The transitions of a {@link SwitchRecord}. Each checks its own condition, so a command that was
 * repeated, or overtaken on its way into the log, changes nothing.
 */
final class SwitchApplier {
  private final ShardState state;
  private final ShardRole role;

  SwitchApplier(ShardState state, ShardRole role) {
    this.state = state;
    this.role = role;
  }

  Set<TreeId> requires(ShardCommand.Swap swap) {
    Database database = role.database(swap.database());
    return database != null
            && state.switchOf(swap.database()).armedFor(swap.switchId(), swap.attempt())
        ? database.switchTrees()
        : Set.of();
  }

  void apply(Batch batch, ShardCommand.Switching command) {
    Database database = role.database(command.database());
    if (database == null) {
      return;
    }
    SwitchRecord present = state.switchOf(command.database());
    boolean current = present.active() && present.switchId() == command.switchId();
    SwitchRecord next =
        switch (command) {
          case ShardCommand.Begin begin -> begin(batch, present, database, begin);
          case ShardCommand.Cancel cancel -> cancel(batch, present, cancel);
          case ShardCommand.Arm arm -> current ? arm(present, arm) : present;
          case ShardCommand.Decide decide -> current ? decide(present, decide) : present;
          case ShardCommand.Disarm disarm -> current ? disarm(present, disarm) : present;
          case ShardCommand.Swap swap ->
              present.armedFor(swap.switchId(), swap.attempt())
                  ? swap(batch, present, swap)
                  : present;
        };
    if (!next.equals(present)) {
      state.switches().put(batch, command.database(), next);
    }
  }

  private SwitchRecord begin(
      Batch batch, SwitchRecord present, Database database, ShardCommand.Begin begin) {
    if (present.active()
        || begin.switchId() <= present.switchId()
        || begin.plan().fromVersion() != database.schema().version()) {
      return present;
    }
    role.beginSwitch(batch, begin.database(), begin.plan(), begin.epochMillis());
    new CounterApplier(state).follow(batch, begin.database(), begin.plan().change());
    return present.begun(begin.switchId(), begin.plan());
  }

  private static SwitchRecord arm(SwitchRecord present, ShardCommand.Arm arm) {
    boolean open = arm.attempt() > Math.max(present.attempt(), present.decision().abortedThrough());
    return present.phase() == Phase.BUILDING && open
        ? present.armed(arm.attempt(), arm.rows())
        : present;
  }

  private static SwitchRecord decide(SwitchRecord present, ShardCommand.Decide decide) {
    Decision decision = present.decision();
    if (decision.committed() != SwitchRecord.NO_ATTEMPT
        || decide.attempt() <= decision.abortedThrough()) {
      return present;
    }
    boolean commits =
        decide.proposed() == Outcome.COMMIT
            && present.armedFor(decide.switchId(), decide.attempt());
    return present.decided(
        commits
            ? new Decision(decide.attempt(), decision.abortedThrough())
            : new Decision(SwitchRecord.NO_ATTEMPT, decide.attempt()));
  }

  /** Another attempt's ABORT says nothing of the armed one, which may be the one that committed. */
  private static SwitchRecord disarm(SwitchRecord present, ShardCommand.Disarm disarm) {
    boolean armedForOther = present.phase() == Phase.ARMED && present.attempt() != disarm.attempt();
    return armedForOther
        ? present
        : present.disarmed(disarm.attempt(), disarm.longestBlockMicros());
  }

  private SwitchRecord swap(Batch batch, SwitchRecord present, ShardCommand.Swap swap) {
    SwitchPlan plan = Objects.requireNonNull(present.plan());
    var translation = new Translation(plan.change());
    for (var entry : List.copyOf(state.prepared().all().entrySet())) {
      if (entry.getValue().database().equals(swap.database())) {
        state
            .prepared()
            .put(batch, entry.getKey(), entry.getValue().after(swap.switchId(), translation));
      }
    }
    long position = role.swap(batch, swap.database(), plan, swap.epochMillis());
    return present.swapped(
        swap.longestBlockMicros(),
        new History(
            swap.switchId(),
            swap.attempt(),
            position,
            plan,
            rewrittenAfter(present.history(), plan, swap.database())));
  }

  private Map<TableId, Long> rewrittenAfter(History history, SwitchPlan plan, DatabaseId id) {
    var rewrittenAt = new HashMap<>(history.rewrittenAt());
    for (TableChange change : plan.change().tables()) {
      if (change instanceof TableChange.Dropped dropped) {
        rewrittenAt.remove(dropped.before().id());
      }
    }
    Rewrites.in(plan.change()).forEach(table -> rewrittenAt.put(table, plan.fromVersion() + 1));
    if (plan.resets()) {
      // Whatever a transaction has read may have come from a row that is gone.
      Objects.requireNonNull(role.database(id))
          .schema()
          .tables()
          .forEach(table -> rewrittenAt.put(table.id(), plan.fromVersion() + 1));
    }
    return rewrittenAt;
  }

  /** Cancelling a switch that has not begun here keeps its late Begin out. */
  private SwitchRecord cancel(Batch batch, SwitchRecord present, ShardCommand.Cancel cancel) {
    if (!present.active()) {
      return cancel.switchId() > present.switchId()
          ? present.cancelled(cancel.switchId())
          : present;
    }
    if (cancel.switchId() != present.switchId()
        || present.decision().committed() != SwitchRecord.NO_ATTEMPT) {
      return present;
    }
    role.cancelSwitch(batch, cancel.database(), cancel.epochMillis());
    return present.cancelled(cancel.switchId());
  }
}
