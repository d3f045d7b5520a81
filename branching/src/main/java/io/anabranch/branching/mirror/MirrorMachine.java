package io.anabranch.branching.mirror;

import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.BranchDraft;
import io.anabranch.branching.branch.Rules;
import io.anabranch.branching.legacy.NotedUpdates;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.RootEditor;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a branch shard's commands. It reads nothing but the replicated state, so replicas agree.
 */
public final class MirrorMachine {
  private final MirrorData data;
  private final BiPredicate<DatabaseId, TableId> committing;
  private final Reshaper reshaper;
  private final MirrorFeed feed;
  private final MirrorSeeding seeding;

  /**
   * Makes one.
   *
   * @param committing whether the log has a commit under way in a branch's table, which only the
   *     {@link OldRules} ask
   * @param deletes a list that it keeps up to date and never reads, if this replica wants one
   */
  public MirrorMachine(
      MirrorData data, BiPredicate<DatabaseId, TableId> committing, @Nullable FeedDeletes deletes) {
    this.data = data;
    this.committing = committing;
    reshaper = new Reshaper(data, committing);
    feed = new MirrorFeed(data, reshaper, deletes);
    seeding = new MirrorSeeding(data, reshaper, feed, deletes);
  }

  /** Returns the trees that this replica needs before it can apply a command. */
  public Set<TreeId> requires(MirrorCommand command) {
    MirrorState.Seed seed = data.mirror().seed();
    return switch (command) {
      case MirrorCommand.AdoptSeed(long generation)
          when seed != null && seed.generation() == generation ->
          seed.localTrees();
      case MirrorCommand.ApplyEvent(Bytes bytes, _)
          when feed.isNext(new LogEntry(bytes))
              && new LogEntry(bytes).event() instanceof LogEvent.Swapped swapped ->
          data.tables().treesOf(data.tables().pending(swapped.switchId()));
      case MirrorCommand.MoveKeys(DatabaseId id) when data.branch(id) != null ->
          data.started(id).switchTrees();
      case MirrorCommand.CaughtUp caughtUp when isAwaited(caughtUp) -> caughtUp.trees();
      case MirrorCommand.Built built ->
          awaitedTables(built).flatMap(Set::stream).collect(Collectors.toSet());
      case MirrorCommand.Rewind(DatabaseId id, FreezeId freeze, RewindStep.Arrive _)
          when data.isPausedIn(id, freeze) ->
          data.started(id).switchTrees();
      default -> Set.of();
    };
  }

  public void apply(Batch batch, MirrorCommand command) {
    switch (command) {
      case MirrorCommand.Upgrade(Rules rules) -> {
        if (rules != data.rules()) {
          startWriteRecords(batch);
        }
        upgrade(batch, rules);
      }
      case MirrorCommand.Want want -> seeding.want(batch, want);
      case MirrorCommand.BeginSeed begin -> seeding.beginSeed(batch, begin);
      case MirrorCommand.AdoptSeed(long generation) -> seeding.adoptSeed(batch, generation);
      case MirrorCommand.SeedSecured(long generation) -> seeding.secureSeed(batch, generation);
      case MirrorCommand.Diverged(boolean diverged) ->
          data.setDiverged(batch, diverged && data.mirror().wanted());
      case MirrorCommand.Torn(boolean torn) -> data.setTorn(batch, torn);
      case MirrorCommand.Spool(LogRun run) -> feed.spool(batch, run.entries());
      case MirrorCommand.ApplyCommits(LogRun run) -> feed.applyCommits(batch, run.entries());
      case MirrorCommand.BeginParts begin -> feed.beginParts(batch, begin);
      case MirrorCommand.ApplyPart part -> feed.applyPart(batch, part);
      case MirrorCommand.EndParts end -> feed.endParts(batch, end);
      case MirrorCommand.ApplyEvent(Bytes entry, Boolean computes) ->
          feed.applyEvent(batch, new LogEntry(entry), computes);
      case MirrorCommand.CaughtUp caughtUp -> {
        if (isAwaited(caughtUp)) {
          edit(batch, caughtUp.branch(), BranchDraft::caughtUp);
        }
      }
      case MirrorCommand.Built built -> {
        if (awaitedTables(built).findAny().isPresent()) {
          edit(batch, built.branch(), draft -> draft.built(built.trees()));
        }
      }
      case MirrorCommand.Shed(DatabaseId id, var why) ->
          edit(batch, id, draft -> draft.shed(why, data.feed().applied(), data.tables().current()));
      case MirrorCommand.Readmit(DatabaseId id) -> edit(batch, id, BranchDraft::readmit);
      case MirrorCommand.Order order -> order(batch, order);
      case MirrorCommand.Rewind(DatabaseId id, FreezeId freeze, RewindStep step) -> {
        if (data.isPausedIn(id, freeze)) {
          rewind(batch, id, step);
        }
      }
      case MirrorCommand.Open(DatabaseId id) -> {
        BranchEntry entry = data.entry(id);
        if (entry != null) {
          data.put(batch, entry.opened());
        }
      }
      case MirrorCommand.Rename rename ->
          rename.names().forEach((id, name) -> rename(batch, id, name));
      case MirrorCommand.Resume(DatabaseId id, long step) ->
          step(batch, data.entry(id), step, null, BranchDraft::resume);
      case MirrorCommand.Lock(DatabaseId id, long step, boolean locked) -> {
        BranchEntry entry = data.entry(id);
        if (entry != null && step > entry.step()) {
          data.put(batch, entry.withLock(step, locked));
        }
      }
      case MirrorCommand.LocksChecked(long term) -> data.setLocksChecked(batch, term);
      case MirrorCommand.MoveKeys(DatabaseId id) -> moveKeys(batch, id);
      case MirrorCommand.Reset(DatabaseId id, long step) ->
          step(batch, data.entry(id), step, null, BranchDraft::reset);
      case MirrorCommand.NoteUpdates note ->
          apply(
              batch,
              new MirrorCommand.NoteKeyless(
                  note.branch(), new NotedUpdates(note.updates()).keyless()));
      case MirrorCommand.NoteKeyless(DatabaseId id, var updates) ->
          ifStarted(id, branch -> data.written().updates(batch, id, branch, updates));
      case MirrorCommand.NoteHistory(DatabaseId id, var write) ->
          ifStarted(
              id, branch -> data.written().history(batch, id, branch, write, committingIn(id)));
      case MirrorCommand.Relist relist ->
          ifStarted(relist.branch(), branch -> relist(batch, branch, relist));
      case MirrorCommand.Drop(DatabaseId id) -> reshaper.reshape(batch, _ -> data.drop(batch, id));
    }
  }

  /** Makes the feed's changes of rows that a command would, and has no other effect. */
  public void rehearse(RootEditor rows, MirrorCommand command) {
    if (command instanceof MirrorCommand.ApplyCommits(LogRun run)) {
      feed.rehearseCommits(rows, run.entries());
    } else if (command instanceof MirrorCommand.ApplyPart part) {
      feed.rehearsePart(rows, part);
    }
  }

  /** Does the same for a commit made on a branch. */
  public void rehearseCommit(RootEditor rows, DatabaseId id, List<RowChange> changes) {
    if (data.rules() == Rules.BRANCH_KEYS) {
      ifStarted(id, branch -> branch.write(rows, changes));
    }
  }

  /** Applies a commit made on a branch, if that exists. */
  public void commit(Batch batch, DatabaseId id, List<RowChange> changes) {
    BranchEntry entry = data.entry(id);
    Branch branch = entry == null ? null : entry.branch();
    if (entry == null || branch == null) {
      return;
    }
    if (data.rules() == Rules.BRANCH_KEYS) {
      data.written().commit(batch, id, changes);
      branch.write(batch, changes);
      return;
    }
    Branch next = OldRules.write(batch, data.store(), branch, changes, data.history());
    if (!next.equals(branch)) {
      data.put(batch, entry.with(next));
    }
  }

  /** Swaps a branch's pending switch, by the given edit. */
  public void swap(Batch batch, DatabaseId id, SwitchPlan plan, Consumer<BranchDraft> swap) {
    ifStarted(
        id,
        before -> {
          edit(batch, id, swap);
          data.written().swap(batch, id, before, data.started(id), plan, committingIn(id));
        });
  }

  private void rewind(Batch batch, DatabaseId id, RewindStep step) {
    switch (step) {
      case RewindStep.Leave(long stamp, var history, var missing) -> {
        history.forEach((version, change) -> data.remember(batch, version, change));
        edit(batch, id, branch -> branch.leaveForPast(stamp, missing));
      }
      case RewindStep.Undo(List<RowChange> changes) -> {
        if (!data.lost().rowsOf(data.started(id))) {
          Objects.requireNonNull(data.started(id).hold()).amend(batch, changes);
        }
      }
      case RewindStep.Reshape(var schema) ->
          edit(batch, id, branch -> branch.beginSwitchBack(schema));
      case RewindStep.Arrive(LogTail at) -> edit(batch, id, branch -> branch.reachPast(at));
    }
  }

  private void relist(Batch batch, Branch branch, MirrorCommand.Relist relist) {
    if (branch.schema().version() != relist.schemaVersion()) {
      return;
    }
    Table table = branch.schema().table(MigrationTables.FLYWAY);
    Bytes key = new RowCodec(table.layout()).key(relist.row());
    if (branch.table(table.id(), data.store()).get(key) == null) {
      commit(batch, relist.branch(), List.of(new RowChange(table.id(), key, null, relist.row())));
    }
  }

  private void ifStarted(DatabaseId id, Consumer<Branch> action) {
    Optional.ofNullable(data.branch(id)).ifPresent(action);
  }

  private Predicate<TableId> committingIn(DatabaseId id) {
    return table -> committing.test(id, table);
  }

  private void rename(Batch batch, DatabaseId id, String name) {
    BranchEntry entry = data.entry(id);
    if (entry != null) {
      data.put(batch, entry.named(name));
    }
  }

  /** A leader may log a slice just as a large commit begins, whose rows no move must meet. */
  private void moveKeys(Batch batch, DatabaseId id) {
    BranchEntry entry = data.entry(id);
    Branch branch = entry == null ? null : entry.branch();
    if (entry == null || branch == null || !data.isWhole()) {
      return;
    }
    Optional<Branch> moved = OldRules.moveKeys(batch, data.store(), branch, data.history());
    if (moved.isPresent()) {
      data.put(batch, entry.with(moved.get()));
    } else if (OldRules.isHeldForKeys(branch)) {
      edit(batch, id, _ -> {});
    }
  }

  /** Changes a branch, if it exists. */
  public void edit(Batch batch, DatabaseId id, Consumer<BranchDraft> change) {
    BranchEntry entry = data.entry(id);
    if (entry != null) {
      reshaper.reshape(batch, reshaping -> reshaping.edit(entry, change));
    }
  }

  private void upgrade(Batch batch, Rules rules) {
    boolean converts = rules == Rules.BRANCH_KEYS && data.rules() != rules;
    data.put(batch, rules);
    Predicate<Branch> unsound = branch -> branch.isFedByGuessing(data.history());
    if (data.branches().noneMatch(branch -> converts || unsound.test(branch))) {
      return;
    }
    LogTail at = data.feed().applied();
    Tables mirror = data.tables().current();
    reshaper.reshape(
        batch,
        reshaping -> {
          if (converts) {
            reshaping.convertKeys();
          }
          for (BranchEntry entry : List.copyOf(data.entries())) {
            if (entry.branch() != null && unsound.test(entry.branch())) {
              reshaping.edit(entry, branch -> branch.detach(at, mirror));
            }
          }
        });
  }

  private void startWriteRecords(Batch batch) {
    for (BranchEntry entry : data.entries()) {
      DatabaseId id = entry.id();
      ifStarted(id, branch -> data.written().startFromRows(batch, id, branch, committingIn(id)));
    }
  }

  private void order(Batch batch, MirrorCommand.Order order) {
    ProductionTables tables = data.mirror().tables();
    BranchEntry entry = data.entry(order.branch());
    if (entry == null && order.name() != null && !data.wasDropped(order.branch())) {
      entry =
          new BranchEntry(
              order.branch(), order.name(), Long.MIN_VALUE, null, null, order.closed(), null);
    }
    boolean passed = tables != null && tables.lastCutId() >= order.order().cutId();
    step(batch, entry, order.step(), passed ? null : order.order(), BranchDraft::resume);
  }

  private void step(
      Batch batch,
      @Nullable BranchEntry entry,
      long step,
      BranchEntry.@Nullable CutOrder order,
      Consumer<BranchDraft> change) {
    if (entry != null && step > entry.step()) {
      reshaper.reshape(batch, reshaping -> reshaping.edit(entry.at(step, order), change));
    }
  }

  private Stream<Set<TreeId>> awaitedTables(MirrorCommand.Built command) {
    Branch branch = data.branch(command.branch());
    return branch == null
        ? Stream.empty()
        : branch.targetTrees().stream().filter(command.trees()::containsAll);
  }

  private boolean isAwaited(MirrorCommand.CaughtUp command) {
    Branch branch = data.branch(command.branch());
    return branch != null
        && branch.catchUp() != null
        && branch.catchUp().trees().equals(command.trees());
  }
}
