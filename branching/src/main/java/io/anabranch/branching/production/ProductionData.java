package io.anabranch.branching.production;

import com.google.common.collect.Sets;
import io.anabranch.backup.BackupRequests;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.branching.backup.Exported;
import io.anabranch.branching.backup.RestoredTables;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.KeptTrees;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.Origin;
import io.anabranch.store.Batch;
import io.anabranch.store.Forest;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import io.anabranch.store.tree.Draft;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A production shard's replicated state, in memory and in the store's meta keys. It belongs to the
 * loop.
 */
final class ProductionData {
  /**
   * The tables, and the next id for a tree.
   *
   * @param keptTrees null in the state of a release that kept none
   */
  record State(ProductionTables tables, long nextId, @Nullable KeptTrees keptTrees) {
    static final State NONE = new State(ProductionTables.NONE, 1, null);

    KeptTrees kept() {
      return keptTrees == null ? KeptTrees.NONE : keptTrees;
    }
  }

  /**
   * An event, and how to place a switch that it starts or swaps, which the log leaves to each
   * reader.
   */
  record Step(LogEvent event, boolean keepsIndexes, SchemaChange revert) {
    Step(LogEvent event) {
      this(event, false, SchemaChange.NONE);
    }

    static Step begin(SwitchPlan plan) {
      return new Step(
          new LogEvent.BuildStarted(plan.change(), plan.loggedId(), plan.keepsRows()),
          Boolean.TRUE.equals(plan.keepsIndexes()),
          SchemaChange.NONE);
    }

    static Step swap(SwitchPlan plan) {
      return new Step(
          new LogEvent.Swapped(plan.loggedId()),
          false,
          Objects.requireNonNullElse(plan.revert(), SchemaChange.NONE));
    }

    KeptTrees.Swap keep(State from, ProductionTables to, ForestDraft draft) {
      return event instanceof LogEvent.Swapped swapped
          ? from.kept()
              .after(
                  from.tables().pending(swapped.switchId()).change(),
                  revert,
                  from.tables().current(),
                  to.current(),
                  draft)
          : new KeptTrees.Swap(from.kept(), Set.of());
    }

    ProductionTables applyTo(ProductionTables tables, ForestDraft draft) {
      return event instanceof LogEvent.BuildStarted started
          ? tables.begin(
              started, draft, keepsIndexes ? Tables.Keeping.OWN_INDEXES : Tables.Keeping.NO_INDEX)
          : tables.after(event, draft);
    }
  }

  /** Those that the log has given, and not taken back. */
  private record KeyMarks(Map<TableId, Long> byTable) {}

  /** What an event makes of a state. It takes long with many tables, and any thread can do it. */
  private record Transition(
      State from,
      Step step,
      State to,
      Bytes encoded,
      Forest forest,
      Set<TreeId> emptyRules,
      PendingSwitches pending) {
    static Transition of(State from, Forest present, Step step) {
      ForestDraft draft = new ForestDraft(present, from.nextId());
      ProductionTables tables = step.applyTo(from.tables(), draft);
      KeptTrees.Swap keeping = step.keep(from, tables, draft);
      State to = new State(tables, draft.nextId(), keeping.kept());
      return new Transition(
          from,
          step,
          to,
          Wire.encode(State.class, to),
          draft.forest(Sets.union(tables.trees(), keeping.kept().trees()), Map.of()),
          keeping.emptyRules(),
          new PendingSwitches(tables));
    }

    /** This is quick for the very objects that were prepared, which is what a leader applies. */
    boolean follows(State state, Step applied) {
      return from.equals(state) && step.equals(applied);
    }
  }

  /** A commit with its event encoded and, if they could be, its writes worked out. Any thread. */
  record Drafted(
      ProductionTables tables, List<RowChange> changes, List<Bytes> event, @Nullable Draft draft) {
    static Drafted of(Store store, ProductionTables tables, List<RowChange> changes) {
      return new Drafted(
          tables,
          changes,
          LogEntry.encode(new LogEvent.Commit(changes)),
          store.draft(writer -> tables.write(writer, changes)));
    }
  }

  static final MetaKey<State> STATE = MetaKey.named("production", State.class);
  static final MetaKey<LogTail> TAIL = MetaKey.named("tail", LogTail.class);
  private static final MetaKey<KeyMarks> KEY_MARKS = MetaKey.named("key-marks", KeyMarks.class);
  static final MetaKey<SchemaChange> HISTORY = MetaKey.named("history", SchemaChange.class);

  private final Store store;
  private final AtomicReference<@Nullable Transition> prepared = new AtomicReference<>();
  private State state;
  private PendingSwitches pending;
  private LogTail tail;
  private Map<TableId, Long> keyMarks;
  private @Nullable Origin origin;

  ProductionData(Store store) {
    this.store = store;
    state = STATE.read(store).orElse(State.NONE);
    pending = new PendingSwitches(state.tables());
    tail = TAIL.read(store).orElse(LogTail.START);
    keyMarks = KEY_MARKS.read(store).map(KeyMarks::byTable).orElse(Map.of());
  }

  /** Copies a store's trees into a new folder. Blocks. */
  static Exported export(Store store, Path folder) {
    return exported(exportInParts(store, folder).meta());
  }

  static Store.Exported exportInParts(Store store, Path folder) {
    return store.exportInParts(folder, List.of(TAIL.key(), STATE.key(), KEY_MARKS.key()));
  }

  static Exported exported(Map<Bytes, Bytes> meta) {
    return new Exported(
        Optional.ofNullable(meta.get(TAIL.key())).map(TAIL::decode).orElse(LogTail.START),
        Optional.ofNullable(meta.get(STATE.key())).map(STATE::decode).orElse(State.NONE).tables(),
        Optional.ofNullable(meta.get(KEY_MARKS.key()))
            .map(KEY_MARKS::decode)
            .map(KeyMarks::byTable)
            .orElse(null));
  }

  /** Returns the tables that a restore gives, unless the shard already holds anything. */
  Optional<RestoredTables> tablesOf(RoleCommand command) {
    return Optional.ofNullable(command.restored())
        .filter(restored -> restored.position() > 0)
        .filter(restored ->
            command.pastMarkers() == null
                ? position() == 0
                : !hasHadTables() && state.nextId() < RestoredTables.firstId(restored.restoreId()))
        .map(restored -> RestoredTables.of(restored.restoreId(), restored.schema()));
  }

  boolean hasHadTables() {
    return tables().version() > 0;
  }

  /** Takes staged trees. Positions go on from the backup's, in a log that no old one leads to. */
  void take(Batch batch, RoleCommand command) {
    tablesOf(command)
        .ifPresent(taken -> {
          state =
              new State(
                  new ProductionTables(taken.tables(), null, 0, null, null), taken.nextId(), null);
          pending = new PendingSwitches(state.tables());
          BackupRequests.TakeTables restored = Objects.requireNonNull(command.restored());
          batch.trimLog(position());
          tail = new LogTail(Math.max(restored.position(), position() + 1), 0, 0);
          STATE.write(batch, state);
          TAIL.write(batch, tail);
          if (restored.keyMarks() != null) {
            putKeyMarks(batch, restored.keyMarks());
          }
          batch.reshape(taken.forest());
        });
  }

  @Nullable Long keyMark(TableId table) {
    return keyMarks.get(table);
  }

  private void putKeyMarks(Batch batch, Map<TableId, Long> next) {
    keyMarks = next;
    KEY_MARKS.write(batch, new KeyMarks(next));
  }

  Store store() {
    return store;
  }

  ProductionTables tables() {
    return state.tables();
  }

  KeptTrees kept() {
    return state.kept();
  }

  PendingSwitches pending() {
    return pending;
  }

  /** Returns work for another thread, after which the event is quick to record if it comes next. */
  Runnable prepare(Step step) {
    State from = state;
    Forest present = store.forest();
    return () -> {
      Transition next = Transition.of(from, present, step);
      store.expectReshape(next.forest(), List.copyOf(next.emptyRules()));
      prepared.set(next);
    };
  }

  long position() {
    return tail.position();
  }

  long logChecksum() {
    return tail.checksum();
  }

  /** Sets the origin of the entries that follow. */
  void attribute(Origin next) {
    origin = next;
  }

  /** Applies an event and logs it in the same batch. Returns its position. */
  long record(Batch batch, LogEvent event, long epochMillis) {
    return record(batch, new Step(event), epochMillis);
  }

  long record(Batch batch, Step step, long epochMillis) {
    LogEvent event = step.event();
    append(batch, LogEntry.after(tail, timeOf(epochMillis), origin, event));
    if (event instanceof LogEvent.Commit(List<RowChange> changes)) {
      tables().write(batch, changes);
    } else if (event instanceof LogEvent.KeyMarked marked) {
      putKeyMarks(batch, marked.applyTo(keyMarks));
    } else {
      reshape(batch, step);
    }
    return tail.position();
  }

  long record(Batch batch, Drafted commit, long epochMillis) {
    append(batch, LogEntry.commitAfter(tail, timeOf(epochMillis), origin, commit.event()));
    Draft draft = commit.draft();
    if (draft == null || !commit.tables().equals(tables()) || !batch.tryWrite(draft)) {
      tables().write(batch, commit.changes());
    }
    return tail.position();
  }

  private long timeOf(long epochMillis) {
    return Math.max(epochMillis, tail.epochMillis());
  }

  private void append(Batch batch, LogEntry entry) {
    entry.appendTo(batch);
    tail = entry.tail();
    TAIL.write(batch, tail);
  }

  private void reshape(Batch batch, Step step) {
    LogEvent event = step.event();
    if (event instanceof LogEvent.Swapped swapped) {
      HISTORY.at(tables().version()).write(batch, tables().pending(swapped.switchId()).change());
    }
    Transition ready = prepared.getAndSet(null);
    Transition next =
        ready != null && ready.follows(state, step)
            ? ready
            : Transition.of(state, store.forest(), step);
    state = next.to();
    pending = next.pending();
    batch.putMeta(STATE.key(), next.encoded());
    if (!(event instanceof LogEvent.Marker
        || event instanceof LogEvent.LargeBegun
        || event instanceof LogEvent.LargeEnded)) {
      next.emptyRules().forEach(batch::vouchEmpty);
      batch.reshape(next.forest());
    }
  }
}
