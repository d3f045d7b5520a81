package io.anabranch.shard.state;

import com.google.common.base.Suppliers;
import io.anabranch.model.change.Footprint;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.state.DatabaseSwitches.History;
import io.anabranch.shard.state.SwitchRecord.Decision;
import io.anabranch.store.Batch;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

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
    SwitchRecord record = state.switchOf(swap.database(), swap.switchId());
    return database != null && record.armedFor(swap.attempt())
        ? database.switchTrees(record.activePlan())
        : Set.of();
  }

  void apply(Batch batch, ShardCommand.Switching command) {
    Database database = role.database(command.database());
    if (database == null) {
      return;
    }
    DatabaseSwitches all = state.switchesOf(command.database());
    SwitchRecord present = all.get(command.switchId());
    DatabaseSwitches next =
        switch (command) {
          case ShardCommand.Begin begin -> begin(batch, all, database.schema(), begin);
          case ShardCommand.Cancel cancel -> changed(all, cancel(batch, present, cancel));
          case ShardCommand.Pause pause -> changed(all, pause(present, pause));
          case ShardCommand.Arm arm -> all.armed() == null ? changed(all, arm(present, arm)) : all;
          case ShardCommand.Decide decide ->
              present.active() ? changed(all, decide(present, decide)) : all;
          case ShardCommand.Disarm disarm ->
              present.active() ? changed(all, disarm(present, disarm)) : all;
          case ShardCommand.Swap swap ->
              present.armedFor(swap.attempt()) ? swap(batch, all, database.schema(), swap) : all;
        };
    if (!next.equals(all)) {
      state.setSwitches(batch, command.database(), next);
    }
  }

  private static DatabaseSwitches changed(DatabaseSwitches all, SwitchRecord next) {
    return next.equals(all.get(next.switchId())) ? all : all.with(next);
  }

  private DatabaseSwitches begin(
      Batch batch, DatabaseSwitches all, Schema schema, ShardCommand.Begin begin) {
    if (all.get(begin.switchId()).phase() != Phase.UNKNOWN || !mayBegin(all, schema, begin)) {
      return all;
    }
    role.beginSwitch(batch, begin.database(), begin.plan(), begin.epochMillis());
    new CounterApplier(state).follow(batch, begin.database(), begin.plan().change());
    return all.begun(begin.switchId(), begin.plan());
  }

  /** The catalog keeps switches apart, and this checks that it did. */
  private static boolean mayBegin(DatabaseSwitches all, Schema schema, ShardCommand.Begin begin) {
    SwitchPlan plan = begin.plan();
    boolean overtaken = begin.switchId() < all.newest();
    if (plan.overlap() == null && !overtaken) {
      return all.active().isEmpty() && plan.fromVersion() == schema.version();
    }
    // Writes wait for this entry, and the footprint of many tables takes long to work out.
    Supplier<Footprint> footprint = Suppliers.memoize(() -> Footprint.onShards(plan.change()));
    return plan.fromVersion() <= schema.version()
        && (plan.fromVersion() == schema.version() || plan.change().startsFrom(schema))
        && all.supersededBy(begin.switchId(), plan).isEmpty()
        && all.active().stream()
            .noneMatch(other -> footprint.get().overlaps(Footprint.onShards(other.change())));
  }

  private static SwitchRecord pause(SwitchRecord present, ShardCommand.Pause pause) {
    return present.phase() == Phase.BUILDING || present.phase() == Phase.PAUSED
        ? present.moved(pause.paused() ? Phase.PAUSED : Phase.BUILDING)
        : present;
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
    boolean commits = decide.proposed() == Outcome.COMMIT && present.armedFor(decide.attempt());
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

  private DatabaseSwitches swap(
      Batch batch, DatabaseSwitches all, Schema schema, ShardCommand.Swap swap) {
    SwitchRecord present = all.get(swap.switchId());
    SwitchPlan plan = present.activePlan().from(schema.version());
    var translation = new Translation(plan.change());
    for (var entry : List.copyOf(state.prepared().all().entrySet())) {
      if (entry.getValue().database().equals(swap.database())) {
        state
            .prepared()
            .put(
                batch,
                entry.getKey(),
                entry.getValue().after(swap.switchId(), swap.attempt(), translation));
      }
    }
    long position = role.swap(batch, swap.database(), plan, swap.epochMillis());
    Map<TableId, Long> rewrittenAt = rewrittenAfter(all.history(), plan, swap.database());
    state.pastSwaps().add(batch, swap.database(), plan);
    return all.with(present.swapped(swap.longestBlockMicros(), position))
        .with(
            new History(
                swap.switchId(),
                plan,
                rewrittenAt,
                all.history().versions().after(plan, swap.sparesTables() != null)));
  }

  private Map<TableId, Long> rewrittenAfter(History history, SwitchPlan plan, DatabaseId id) {
    var rewrittenAt = new HashMap<>(history.rewrittenAt());
    for (TableChange change : plan.change().tables()) {
      if (change instanceof TableChange.Dropped dropped) {
        rewrittenAt.remove(dropped.before().id());
      }
    }
    Rewrites.in(plan.change()).forEach(table -> rewrittenAt.put(table, plan.fromVersion() + 1));
    state
        .pastSwaps()
        .formerNames(id)
        .unambiguousSince(plan.change())
        .forEach((table, since) -> rewrittenAt.merge(table, since, Math::max));
    plan.repinned().forEach(table -> rewrittenAt.put(table, plan.fromVersion() + 1));
    plan.seeds().merged().forEach(row -> rewrittenAt.put(row.table(), plan.fromVersion() + 1));
    if (plan.resets()) {
      // Whatever a transaction has read may have come from a row that is gone.
      Objects.requireNonNull(role.database(id)).schema().tables().stream()
          .filter(table -> plan.resetsAny(Set.of(table.id())))
          .forEach(table -> rewrittenAt.put(table.id(), plan.fromVersion() + 1));
    }
    return rewrittenAt;
  }

  /** Cancelling a switch that has not begun here keeps its late Begin out. */
  private SwitchRecord cancel(Batch batch, SwitchRecord present, ShardCommand.Cancel cancel) {
    if (!present.active()) {
      return present.phase() == Phase.UNKNOWN ? present.cancelled() : present;
    }
    if (present.decision().committed() != SwitchRecord.NO_ATTEMPT) {
      return present;
    }
    role.cancelSwitch(batch, cancel.database(), present.activePlan(), cancel.epochMillis());
    return present.cancelled();
  }
}
