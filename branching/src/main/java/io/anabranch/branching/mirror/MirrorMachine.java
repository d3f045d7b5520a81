package io.anabranch.branching.mirror;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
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
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.LogExtent;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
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
  private final @Nullable FeedDeletes deletes;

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
    this.deletes = deletes;
  }

  /** Returns the trees that this replica needs before it can apply a command. */
  public Set<TreeId> requires(MirrorCommand command) {
    MirrorState.Seed seed = data.mirror().seed();
    return switch (command) {
      case MirrorCommand.AdoptSeed(long generation)
          when seed != null && seed.generation() == generation ->
          seed.localTrees();
      case MirrorCommand.ApplyEvent(Bytes bytes)
          when isNext(new LogEntry(bytes))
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
      case MirrorCommand.Want want -> want(batch, want);
      case MirrorCommand.BeginSeed begin -> beginSeed(batch, begin);
      case MirrorCommand.AdoptSeed(long generation) -> adoptSeed(batch, generation);
      case MirrorCommand.SeedSecured(long generation) -> {
        Adoption adoption = data.adoption();
        if (adoption != null && adoption.generation() == generation) {
          data.put(batch, adoption.asSecured());
          data.setSeedInParts(batch, null);
        }
      }
      case MirrorCommand.Diverged(boolean diverged) ->
          data.setDiverged(batch, diverged && data.mirror().wanted());
      case MirrorCommand.Torn(boolean torn) -> data.setTorn(batch, torn);
      case MirrorCommand.Spool(LogRun run) -> spool(batch, run.entries());
      case MirrorCommand.ApplyCommits(LogRun run) -> applyCommits(batch, run.entries());
      case MirrorCommand.BeginParts begin -> beginParts(batch, begin);
      case MirrorCommand.ApplyPart part -> applyPart(batch, part);
      case MirrorCommand.EndParts end -> endParts(batch, end);
      case MirrorCommand.ApplyEvent(Bytes entry) -> applyEvent(batch, new LogEntry(entry));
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
      case MirrorCommand.Drop(DatabaseId id) -> reshape(batch, _ -> data.drop(batch, id));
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
      data.written().commit(batch, id, branch, changes);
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
      case RewindStep.Leave(long stamp, var history) -> {
        history.forEach((version, change) -> data.remember(batch, version, change));
        edit(batch, id, branch -> branch.leaveForPast(stamp));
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
      reshape(batch, reshaping -> reshaping.edit(entry, change));
    }
  }

  private void reshape(Batch batch, Consumer<Reshaping> change) {
    Reshaping reshaping = new Reshaping(data, committing, batch);
    change.accept(reshaping);
    reshaping.finish();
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
    reshape(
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

  private void want(Batch batch, MirrorCommand.Want want) {
    MirrorState mirror = data.mirror();
    if (want.step() <= mirror.step() || (!want.wanted() && !data.entries().isEmpty())) {
      return;
    }
    data.put(
        batch,
        new MirrorState(
            want.step(), want.wanted(), mirror.nextId(), mirror.tables(), mirror.seed()));
    // The catalog may have kept a mirror past the last branch, but one that has diverged is no use.
    if (!want.wanted() || (data.diverged() && data.entries().isEmpty())) {
      clearSpool(batch);
      data.forgetHistory(batch);
      data.forgetSeeds(batch);
      data.forgetParts(batch);
      data.setDiverged(batch, false);
      data.put(batch, MirrorData.FeedPosition.START);
      reshape(
          batch,
          reshaping -> {
            reshaping.setTables(null);
            reshaping.setSeed(null);
          });
    }
  }

  private void beginSeed(Batch batch, MirrorCommand.BeginSeed begin) {
    if (!data.mirror().wanted()) {
      return;
    }
    clearSpool(batch);
    data.setDiverged(batch, false);
    data.giveUpAbsentTables(batch);
    data.setSeedInParts(batch, null);
    begin.history().forEach((version, change) -> data.remember(batch, version, change));
    data.put(batch, new MirrorData.FeedPosition(data.feed().applied(), begin.checkpoint().tail()));
    reshape(
        batch,
        reshaping -> {
          Tables source = begin.checkpoint().tables().current();
          Tables local = Tables.create(reshaping.draft(), source.schema());
          Map<TreeId, TreeId> trees = source.treesIn(local);
          reshaping.setSeed(
              new MirrorState.Seed(
                  reshaping.draft().newId(),
                  data.mirror().tables() == null
                      ? begin.checkpoint()
                      : begin.checkpoint().inOnePiece(),
                  local,
                  reshaping.draft().definitions(local.trees()),
                  trees));
        });
  }

  private void adoptSeed(Batch batch, long generation) {
    MirrorState.Seed seed = data.mirror().seed();
    if (seed == null || seed.generation() != generation) {
      return;
    }
    ProductionTables old = data.mirror().tables();
    LogTail before = data.feed().applied();
    boolean withRows = data.store().staged().containsAll(seed.localTrees());
    BuildQuorum quorum = data.seedQuorum();
    Adoption earlier = data.adoption();
    data.setSeedInParts(batch, seed.checkpoint().parts() == null ? null : seed);
    data.put(
        batch,
        new Adoption(
            generation,
            old == null ? generation : earlier == null ? 0 : earlier.firstGeneration(),
            seed.checkpoint().holder(),
            seed.checkpoint().manifest().id(),
            seed.checkpoint().manifest().totalBytes(),
            false));
    data.forgetParts(batch);
    data.put(batch, new MirrorData.FeedPosition(seed.checkpoint().tail(), data.feed().received()));
    if (deletes != null) {
      deletes.restart(seed.checkpoint().tail().position());
    }
    reshape(
        batch,
        reshaping -> {
          seed.definitions().forEach(reshaping.draft()::define);
          ProductionTables source = seed.checkpoint().tables();
          reshaping.setTables(source.over(seed.tables(), reshaping.draft()));
          reshaping.setSeed(null);
          if (old != null) {
            reshaping.editAll(branch -> branch.detach(before, old.current()));
          }
          passOrders(reshaping, source.lastCutId());
        });
    data.put(
        batch,
        data.lost().afterAdoption(data.branches(), withRows, quorum, data.mirror().nextId()));
    Failpoints.reach("seed.adopted");
  }

  private void spool(Batch batch, List<LogEntry> entries) {
    LogTail received = data.feed().received();
    for (LogEntry entry : entries) {
      if (data.mirror().wanted() && entry.follows(received)) {
        entry.appendTo(batch);
        received = entry.tail();
      }
    }
    data.put(batch, new MirrorData.FeedPosition(data.feed().applied(), received));
  }

  private void clearSpool(Batch batch) {
    LogExtent spool = data.store().logExtent();
    if (spool.first() <= spool.last()) {
      batch.trimLog(spool.last());
    }
  }

  private boolean isNext(LogEntry entry) {
    return follows(entry, data.feed().applied());
  }

  private boolean follows(LogEntry entry, LogTail applied) {
    return isFed() && data.parts() == null && entry.follows(applied);
  }

  private boolean isFed() {
    return data.mirror().tables() != null && data.mirror().seed() == null;
  }

  private void beginParts(Batch batch, MirrorCommand.BeginParts begin) {
    LogTail applied = data.feed().applied();
    if (!isFed()
        || data.parts() != null
        || begin.commit().position() != applied.position() + 1
        || begin.previousChecksum() != applied.checksum()) {
      return;
    }
    boolean wasWhole = data.isWhole();
    data.put(batch, new MirrorData.Parts(begin.commit(), 0));
    if (wasWhole) {
      reshape(batch, reshaping -> reshaping.holdAll(applied, begin.commit()));
    }
  }

  private void applyPart(Batch batch, MirrorCommand.ApplyPart part) {
    if (isFed() && new MirrorData.Parts(part.commit(), part.from()).equals(data.parts())) {
      write(batch, part.commit(), part.changes());
      data.put(batch, new MirrorData.Parts(part.commit(), part.from() + part.changes().size()));
    }
  }

  private void endParts(Batch batch, MirrorCommand.EndParts end) {
    if (isFed() && new MirrorData.Parts(end.commit(), end.changes()).equals(data.parts())) {
      data.forgetParts(batch);
      advance(batch, end.commit());
      if (data.isWhole()) {
        reshape(batch, Reshaping::releaseAll);
      }
    }
  }

  private void applyCommits(Batch batch, List<LogEntry> entries) {
    LogTail applied = data.feed().applied();
    for (LogEntry entry : entries) {
      if (follows(entry, applied)) {
        write(batch, entry.tail(), ((LogEvent.Commit) entry.event()).changes());
        applied = entry.tail();
      }
    }
    advance(batch, applied);
  }

  /** A mirror that was lost stays empty, since a change needs the row that it replaces. */
  private void write(Batch batch, LogTail commit, List<RowChange> changes) {
    if (deletes != null) {
      deletes.add(commit.position(), changes);
    }
    if (!data.lost().mirror()) {
      data.tables().write(batch, changes);
    }
  }

  private void advance(Batch batch, LogTail applied) {
    MirrorData.FeedPosition feed = data.feed();
    if (applied.equals(feed.applied())) {
      return;
    }
    long received = feed.received().position();
    if (received > feed.applied().position()) {
      batch.trimLog(Math.min(received, applied.position()));
    }
    data.put(
        batch,
        new MirrorData.FeedPosition(
            applied, received > applied.position() ? feed.received() : applied));
  }

  private void applyEvent(Batch batch, LogEntry entry) {
    if (!isNext(entry)) {
      return;
    }
    LogEvent event = entry.event();
    ProductionTables old = data.tables();
    LogTail before = data.feed().applied();
    boolean wasWhole = data.isWhole();
    advance(batch, entry.tail());
    reshape(
        batch,
        reshaping -> {
          ProductionTables next = old.after(event, reshaping.draft());
          reshaping.setTables(next);
          if (event instanceof LogEvent.Marker(long cutId)) {
            for (BranchEntry branch : List.copyOf(data.entries())) {
              // A cut inside a large commit is void, and no branch could stand at it.
              if (wasWhole && branch.order() != null && branch.order().cutId() == cutId) {
                obey(reshaping, branch, branch.order(), entry.tail(), next.current());
              }
            }
            passOrders(reshaping, cutId);
          } else if (event instanceof LogEvent.Swapped swapped) {
            ProductionTables.Shadow shadow = old.pending(swapped.switchId());
            data.remember(batch, old.version(), shadow.change());
            reshaping.editAll(branch -> branch.follow(old, shadow, before, next.current()));
          } else if (event instanceof LogEvent.LargeBegun && wasWhole) {
            reshaping.holdAll(before, entry.tail());
          } else if (event instanceof LogEvent.LargeEnded && data.isWhole(next)) {
            reshaping.releaseAll();
          }
        });
  }

  /**
   * A branch that started at a void cut is made anew if it no longer stands where a new one would.
   */
  private static void obey(
      Reshaping reshaping,
      BranchEntry entry,
      BranchEntry.CutOrder order,
      LogTail marker,
      Tables mirror) {
    Branch branch = entry.branch();
    if (order.start()
        && (branch == null
            || branch.hold() != null
            || (!entry.isOpen() && branch.pending() != null)
            || branch.anchor().productionVersion() != mirror.schema().version())) {
      // The orders that start a branch closed are those of the releases that take shortcuts.
      branch = BranchDraft.unedited(reshaping.context(), mirror, entry.closed());
    }
    reshaping.edit(
        (branch == null ? entry : entry.with(branch)).withoutOrder(),
        draft -> {
          if (order.start()) {
            draft.startAt(order.cutId(), marker);
          }
          if (order.pause()) {
            draft.pauseAt(order.cutId(), marker, mirror);
          }
        });
  }

  /**
   * Drops the orders whose markers can no longer come. The catalog sees that, and makes another
   * cut.
   */
  private void passOrders(Reshaping reshaping, long cutId) {
    for (BranchEntry entry : List.copyOf(data.entries())) {
      if (entry.order() != null && entry.order().cutId() <= cutId) {
        reshaping.edit(entry.withoutOrder(), _ -> {});
      }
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
      reshape(batch, reshaping -> reshaping.edit(entry.at(step, order), change));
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
