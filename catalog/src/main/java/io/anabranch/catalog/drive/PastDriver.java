package io.anabranch.catalog.drive;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.Rewinding;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import io.anabranch.protocol.ShardRequests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes a new branch back to the last moment before a time. Its methods throw {@link SqlException}
 * with the reason, if the branch could not show that moment exactly. From version 7, it only leaves
 * out each table that it could not.
 */
final class PastDriver {

  private final Leader leader;
  private final Task task;
  private final Moment moment;

  /** Production's schema changes since the moment, as clients saw them. */
  private final List<SchemaChange> since = new ArrayList<>();

  private long sinceBytes;

  private final boolean mayLeaveOut = VersionGate.allows(7);

  /** The tables whose logged rows a shard could not undo, each with the reason. */
  private final Map<TableId, String> unfitRows = new HashMap<>();

  /** Finds the moment, and checks what can be known before a mirror is copied for it. */
  PastDriver(Leader leader, Task task, Instant time) {
    this.leader = leader;
    this.task = task;
    moment = find(time).orElseThrow(() -> unfit("production keeps no moment that early"));
    List<MomentRequests.Traced> logs = leader.production().askAll(new MomentRequests.Trace(moment));
    if (!logs.stream().allMatch(MomentRequests.Traced::whole)) {
      throw unfit("the change log no longer reaches back that far");
    }
    var lapses =
        new Lapses(
            later -> find(later).orElse(moment),
            Instant.ofEpochMilli(leader.scheduler().epochMillis()));
    if (lapses.missesWrites(moment, logs, time)) {
      throw unfit(
          "the last moment before it was fixed at %s, and writes followed"
              .formatted(moment.time()));
    }
    readChangesThrough(leader.term().state().production().current().version());
  }

  private Optional<Moment> find(Instant time) {
    return Optional.ofNullable(
        leader.production().ask(MomentRequests.Keep.SHARD, new MomentRequests.Find(time)).moment());
  }

  private void readChangesThrough(long version) {
    for (long next = moment.schemaVersion() + since.size(); next < version; next++) {
      SchemaChange change =
          leader.production().ask(MomentRequests.Keep.SHARD, new ShardRequests.ReadChange(next));
      sinceBytes += Bytes.totalLength(Wire.encodeInPieces(SchemaChange.class, change));
      if (!leader.schemaLimit().holdsChanges(sinceBytes)) {
        throw unfit(
            "the schema changes since then do not fit in a shard's memory; choose a later time, restore a backup, or give the nodes more memory");
      }
      since.add(StoredChanges.visible(change));
    }
    if (!mayLeaveOut) {
      missingByName()
          .forEach((name, reason) -> {
            throw unfit("table \"%s\": %s".formatted(name, reason));
          });
    }
  }

  /** Returns the tables of the moment that cannot be shown exactly, each with the reason. */
  private Map<TableId, String> missing() {
    Map<TableId, String> missing = new HashMap<>();
    Set<TableId> newer = new HashSet<>();
    for (SchemaChange change : Reversal.cancelPairs(since)) {
      for (TableChange table : change.tables()) {
        if (table instanceof TableChange.Created) {
          newer.add(table.id());
        } else if (!newer.contains(table.id())) {
          obstacle(change, table).ifPresent(reason -> missing.putIfAbsent(table.id(), reason));
        }
      }
    }
    unfitRows.forEach(missing::putIfAbsent);
    return missing;
  }

  /** Leaves out a table that is newer than the moment, which only a rebase would bring. */
  private Map<String, String> missingByName() {
    Schema then = schema();
    Map<String, String> byName = new TreeMap<>();
    missing()
        .forEach((id, reason) ->
            then.findTable(id).ifPresent(table -> byName.put(table.name(), reason)));
    return byName;
  }

  private static Optional<String> obstacle(SchemaChange change, TableChange table) {
    return switch (table) {
      case TableChange.Dropped _ -> Optional.of("it has been dropped since");
      case TableChange.Altered altered
          when change.inverseOf(altered).filter(back -> back.lost().isEmpty()).isEmpty()
              || respellsNumbers(altered) ->
          Optional.of("some of its values have been dropped or rewritten since");
      default -> Optional.empty();
    };
  }

  /** A revert takes 2.0 for 2, and -0 for 0. They are equal, but do not read the same. */
  private static boolean respellsNumbers(TableChange.Altered change) {
    return change.before().columns().stream()
        .filter(old -> Set.of(Type.NUMERIC, Type.DOUBLE).contains(old.type().scalar()))
        .anyMatch(old ->
            change
                .after()
                .findColumn(old.id())
                .filter(now -> !now.type().equals(old.type()))
                .isPresent());
  }

  /** Returns false if a shard was interrupted, so that the branch must start at a new cut. */
  boolean rewind(long cutId) {
    CatalogState state = leader.term().state();
    readChangesThrough(state.branch(task.database()).definition().baseVersion());
    var order =
        new BranchRequests.Rewind(
            task.database(),
            cutId,
            moment,
            schema(),
            Shards.POLL_MILLIS,
            mayLeaveOut ? missing() : null);
    while (true) {
      leader.checkCancelled(task);
      List<Rewinding> shards = leader.branches().askAll(order);
      if (shards.stream().anyMatch(shard -> shard.state() == Rewinding.State.INTERRUPTED)) {
        shards.stream().map(Rewinding::missing).filter(Objects::nonNull).forEach(unfitRows::putAll);
        return false;
      }
      if (shards.stream().allMatch(shard -> shard.state() == Rewinding.State.ARRIVED)) {
        return true;
      }
      long total = Math.max(1, shards.stream().mapToLong(Rewinding::total).sum());
      long percent = 100 * shards.stream().mapToLong(Rewinding::done).sum() / total;
      leader
          .board()
          .show(task, new ProgressBoard.Activity("undoing later writes, " + percent + "%"));
    }
  }

  /** Returns the schema of the moment. */
  Schema schema() {
    return leader
        .term()
        .state()
        .production()
        .backTo(moment.schemaVersion(), since)
        .at(moment.schemaVersion());
  }

  /** Records that the branch has arrived. */
  void record(Draft draft) {
    draft.add(new Edit.RecallProduction(moment.schemaVersion(), List.copyOf(since)));
    draft.put(
        draft
            .state()
            .branch(task.database())
            .with(Branch.Definition.unedited(moment.schemaVersion()))
            .withPast(moment.time(), missingByName()));
  }

  private static SqlException unfit(String reason) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }
}
