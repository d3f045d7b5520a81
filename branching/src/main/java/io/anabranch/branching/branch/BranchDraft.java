package io.anabranch.branching.branch;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.Masking;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A branch's next state, while one command is applied.
 *
 * <p>A branch is fed or held. It is held by a pause, and by any change under it (production's swap,
 * a new seed) that its trees cannot follow as they are. A held branch that is not paused builds
 * trees that can, and is fed again when they are complete; if its schema cannot be derived from
 * production's at all, it stays held until a rebase.
 *
 * <p>A branch that costs too much to feed is shed: it is held, and builds no trees that follow the
 * mirror until it is readmitted or its schema changes.
 *
 * <p>Every branch is also held while the mirror has only part of a transaction. No hold ends in
 * that time, and no switch swaps to trees that follow the mirror.
 *
 * <p>DDL swaps to interim tables, which need at most a scan. Each is built afterwards as the latest
 * edits have it, so the statements of a migration share one build.
 */
public final class BranchDraft {
  private final ChangeContext context;
  private final Branch original;
  private final OldRules oldRules;
  private long startPosition;
  private long cutId;
  private boolean paused;
  private boolean keepsRows;
  private SwitchPlan.Anchor anchor;
  private Overlay overlay;
  private @Nullable Base fed;
  private @Nullable Hold hold;
  private Branch.@Nullable Pending pending;
  private @Nullable Overdraft overdraft;

  public BranchDraft(ChangeContext context, Branch branch, OldRules oldRules) {
    this.context = context;
    this.oldRules = oldRules;
    original = branch;
    startPosition = branch.startPosition();
    cutId = branch.cutId();
    paused = branch.paused();
    keepsRows = Boolean.TRUE.equals(branch.keepsRows());
    anchor = branch.anchor();
    overlay = branch.overlay();
    fed = branch.fed();
    hold = branch.hold();
    pending = branch.pending();
    overdraft = branch.overdraft();
  }

  /**
   * Returns a branch with the mirror's schema and no edits. It needs no tree to be built.
   *
   * @param anchor one without edits, at the mirror's version
   */
  public static Branch unedited(ChangeContext context, Tables mirror, SwitchPlan.Anchor anchor) {
    Schema schema = Hidden.strip(mirror.schema());

    Base base =
        context
            .plan(context.livePlanner(false), mirror, anchor, schema, Map.of(), Set.of(), Map.of())
            .orElseThrow();
    return new Branch(
        0,
        0,
        false,
        anchor,
        Overlay.create(context.draft(), schema),
        base,
        null,
        null,
        null,
        null,
        null);
  }

  public void startAt(long cut, LogTail marker) {
    cutId = cut;
    startPosition = marker.position();
  }

  /** Pauses at a marker. A branch that is held is not at the marker, and lets the cut pass. */
  public void pauseAt(long cut, LogTail marker, Tables mirror) {
    if (hold == null) {
      hold(marker, mirror);
      paused = true;
      cutId = cut;
    }
  }

  /** Holds the branch in a freeze that others share, unless it is held already. */
  public void holdIn(FreezeId freeze, LogTail at, Tables mirror) {
    if (hold == null) {
      hold(freeze, at, mirror);
    }
  }

  /** Notes that the paused rows stand nowhere, until {@link #reachPast}. */
  public void leaveForPast(long stamp, @Nullable Map<TableId, String> missing) {
    Hold held = Objects.requireNonNull(hold);
    hold = held.with(held.at(), new Hold.Past(stamp, false, missing));
  }

  /** Starts to switch a branch without edits or own rows to an earlier schema of production's. */
  public void beginSwitchBack(Schema earlier) {
    keepsRows = true;
    begin(
        SchemaChange.NONE,
        SwitchPlan.Anchor.unedited(earlier.version(), anchor.shortcuts(), anchor.computes()),
        Overlay.create(context.draft(), earlier),
        null);
  }

  public void reachPast(LogTail at) {
    Hold held = Objects.requireNonNull(hold);
    Hold.Past past = Objects.requireNonNull(held.past());
    hold = held.with(at, new Hold.Past(past.stamp(), true, past.missing()));
    startPosition = at.position();
    if (pending != null) {
      swap(null, HistoryRequests.Planting.NONE);
    }
  }

  /** Holds the branch at the mirror's position, unless it is held already, and stops its feed. */
  public void shed(Overdraft why, LogTail at, Tables mirror) {
    detach(at, mirror);
    overdraft = why;
  }

  public void readmit() {
    overdraft = null;
  }

  public void resume() {
    paused = false;
  }

  public void reset() {
    overlay = Overlay.create(context.draft(), overlay.rows().schema()).withPins(overlay.pinned());
    if (pending != null) {
      beginSwitch(pending.change(), pending.anchor(), pending.defersBuild());
    }
  }

  /** Discards the own writes to some tables, just after a swap. */
  public void reset(Predicate<TableId> tables) {
    overlay =
        overlay.without(
            context.draft(),
            overlay.rows().schema().tables().stream()
                .map(Table::id)
                .filter(tables)
                .collect(Collectors.toSet()));
  }

  private void beginSwitch(
      SchemaChange change, SwitchPlan.Anchor next, @Nullable Boolean defersBuild) {
    begin(change, next, overlay.shadow(context.draft(), change, context.rules()), defersBuild);
  }

  /**
   * Starts a switch. Its new pins, and the tables in which a reset restores seed rows, stay empty
   * until the swap, since no batch can write a tree that it makes.
   */
  public void beginSwitch(SwitchPlan plan) {
    SwitchPlan.Anchor next =
        Objects.requireNonNull(plan.anchor(), "a branch's switch needs an anchor");
    Overlay own = overlay.shadow(context.draft(), plan.change(), context.rules());
    if (plan.pinning() != null) {
      own = own.repinned(context.draft(), plan.pinning());
    } else if (next.productionVersion() != anchor.productionVersion()) {
      own = own.withPins(Map.of());
    }
    if (!plan.seeds().restored().isEmpty()) {
      own = own.without(context.draft(), plan.seeds().restoredTables());
    }
    begin(plan.change(), next, own, plan.defersBuild());
  }

  private void begin(
      SchemaChange change, SwitchPlan.Anchor next, Overlay own, @Nullable Boolean defersBuild) {
    pending =
        new Branch.Pending(change, next, own, null, false, Map.of(), defersBuild, null, null, null);
  }

  /** From now on, copies no table whose change leaves the stored bytes as they are. */
  public void keepRows() {
    keepsRows = true;
  }

  public void cancelSwitch() {
    pending = null;
  }

  public void swap(HistoryRequests.@Nullable Pinning pinning, HistoryRequests.Planting seeds) {
    Branch.Pending done = Objects.requireNonNull(pending, "no switch is under way");
    Base base = Objects.requireNonNull(done.base(), "the switch is not planned yet");
    seeds.merged().forEach(row -> overlay.forget(context.batch(), row));
    HiddenKeys.countUnlisted(
        context, overlay, done, pinning == null ? Set.of() : pinning.seen().keySet());
    if (pinning != null) {
      done.overlay().fill(context.batch(), pinning);
    }
    seeds.restored().forEach(row -> done.overlay().write(context.batch(), row));
    overlay = done.overlay().promote(context.draft()).withNotesOf(overlay);
    anchor = done.anchor();
    fed = done.live() ? base : null;
    hold = done.live() ? null : Objects.requireNonNull(hold).withBase(base);
    pending = null;
    overdraft = null;
  }

  /** Feeds the branch from the trees that it was waiting for. */
  public void caughtUp() {
    fed = original.catchUp();
  }

  /** Replaces the interim tables that were waiting for no other trees than these. */
  public void built(Set<TreeId> trees) {
    Schema schema = overlay.rows().schema();
    if (fed != null) {
      fed =
          fed.map(
              schema,
              (_, table) ->
                  table
                      .target()
                      .filter(target -> trees.containsAll(target.placement().trees()))
                      .orElse(table));
    }
    Hold held = hold;
    if (held != null) {
      hold =
          held.withBase(
              held.base()
                  .map(
                      schema,
                      (_, table) ->
                          table
                              .target()
                              .filter(target -> trees.containsAll(held.unfrozen(target)))
                              .orElse(table)));
    }
  }

  /** Holds the branch at a position after which its trees no longer follow the mirror. */
  public void detach(LogTail at, Tables mirror) {
    holdUnlessHeld(at, mirror);
    fed = null;
  }

  private void holdUnlessHeld(LogTail at, Tables mirror) {
    if (hold == null) {
      hold(at, mirror);
    }
  }

  /** Follows production's swap, which comes just after the given position. */
  public void follow(
      ProductionTables old, ProductionTables.Shadow swapped, LogTail before, Tables mirror) {
    oldRules.swapsFrom(old.current());
    SchemaChange change =
        swapped
            .change()
            .withTables(
                swapped.change().tables().stream()
                    .filter(table -> !overlay.pinned().containsKey(table.id()))
                    .toList());
    Base base = fed;
    if (base == null) {
      return;
    }
    boolean wasHeld = hold != null;
    Optional<Base> planned = planLive(mirror, untouched(base, change));
    Optional<Base> next =
        planned.flatMap(
            wanted -> withoutBuilding(base, wanted, change, old.treesOf(swapped), mirror));
    if (next.isPresent() && pendingCanFollow(mirror)) {
      if (oldRules.keysMustWait(next.get())) {
        holdUnlessHeld(before, old.current());
      }
      fed = next.get();
    } else {
      detach(before, old.current());
    }
    if (!wasHeld && hold != null && planned.isPresent()) {
      hold = oldRules.atSwap(hold, planned.get());
    }
  }

  private Optional<Base> planLive(Tables mirror, Map<TableId, BaseTable> kept) {
    return context.plan(
        context.livePlanner(keepsRows),
        mirror,
        anchor,
        overlay.rows().schema(),
        overlay.pinned(),
        Set.of(),
        kept);
  }

  /** A switch under way must always have rows to build from: live ones, or else a hold's. */
  private boolean pendingCanFollow(Tables mirror) {
    long version = mirror.schema().version();
    return pending == null
        || version < pending.anchor().productionVersion()
        || context
            .history()
            .mappings(
                version,
                pending.anchor(),
                pending.overlay().rows().schema(),
                pending.overlay().pinned().keySet())
            .isPresent();
  }

  private Optional<Base> withoutBuilding(
      Base base, Base planned, SchemaChange change, Set<TreeId> shadows, Tables mirror) {
    Map<TableId, BaseTable> tables = new HashMap<>(planned.tables());
    for (TableChange table : change.tables()) {
      BaseTable wanted = tables.get(table.id());
      if (wanted != null
          && (!context.complete().containsAll(wanted.placement().trees())
              || hasMerged(base.tables().get(table.id()), table))) {
        Optional<BaseTable> carried =
            table instanceof TableChange.Altered altered
                ? carry(base.tables().get(table.id()), change, altered, shadows, mirror)
                : Optional.empty();
        if (carried.isEmpty() && !context.complete().containsAll(wanted.placement().trees())) {
          return Optional.empty();
        }
        tables.put(table.id(), carried.orElse(wanted));
      }
    }
    return Optional.of(new Base(planned.productionVersion(), tables));
  }

  /** Returns whether production's rows have become just what a table computed, in a copy. */
  private boolean hasMerged(@Nullable BaseTable present, TableChange change) {
    return anchor.computesOnRead()
        && present != null
        && !present.storesRows()
        && change instanceof TableChange.Altered altered
        && present.mapping().equals(altered.rows())
        && InPlace.of(altered).isEmpty();
  }

  /** Plans a table that stores no rows over production's new ones, in the trees that it has. */
  private Optional<BaseTable> succeed(
      BaseTable present, SchemaChange swap, TableChange.Altered change, TreeId newRoot) {
    Table table = overlay.rows().schema().table(change.id());
    BiFunction<RowMapping, Set<ColumnId>, Optional<BaseTable>> by =
        (mapping, lost) -> {
          BaseTable wanted =
              context.livePlanner(keepsRows).built(anchor, change.after(), newRoot, table, mapping);
          return new TreeHeirs(context, table, present, wanted, lost).carry();
        };
    if (!anchor.computesOnRead() || present.storesRows() || !change.rows().keepsKey()) {
      return Optional.empty();
    }
    if (present.mapping().equals(change.rows())) {
      return by.apply(RowMapping.identity(change.after().layout()), Set.of());
    }
    return context
        .rules()
        .inverse(swap, change)
        .filter(_ -> !swap.isUndoneByGuessing(change))
        .flatMap(back ->
            new WayBack(back.rows(), anchor)
                .then(present.mapping())
                .flatMap(mapping -> by.apply(mapping, back.lost())));
  }

  private Optional<BaseTable> carry(
      @Nullable BaseTable present,
      SchemaChange swap,
      TableChange.Altered change,
      Set<TreeId> shadows,
      Tables mirror) {
    // A revert that brings hidden values back changes what the branch's trees should hold.
    if (present == null || (swap.reversal() != null && Hidden.hasColumns(change.before()))) {
      return Optional.empty();
    }
    Placement production = mirror.placement(change.id());
    Optional<BaseTable> successor = succeed(present, swap, change, production.rows());
    // The other ways undo the swap before any mask, where an error would quote a real value.
    if (successor.isPresent() || Masking.isIn(present.mapping())) {
      return successor;
    }
    Optional<BaseTable> built = Optional.ofNullable(withAllTrees(present, shadows));
    if (context.claims().anyTaken(built.orElse(present).placement().trees())) {
      return Optional.empty();
    }
    Optional<BaseTable> inPlace =
        production.rows().equals(present.sourceRows()) && !change.rows().isIdentity()
            ? Repointing.inPlace(
                context,
                overlay.rows().schema().table(change.id()),
                built.orElse(present),
                swap,
                change,
                production,
                anchor)
            : Optional.empty();
    return inPlace.or(() ->
        built.flatMap(
            table -> Repointing.across(context, table, swap, change, production.rows(), anchor)));
  }

  /**
   * An interim table reads production's old rows, so it cannot follow a copy. Its target can, if
   * the swap has waited for the same trees.
   */
  private @Nullable BaseTable withAllTrees(@Nullable BaseTable table, Set<TreeId> shadows) {
    return table == null || table.interim() == null
        ? table
        : table
            .target()
            .filter(target ->
                Sets.union(context.complete(), shadows).containsAll(target.placement().trees()))
            .orElse(null);
  }

  /**
   * Plans whatever the changes call for, against the mirror as it now is.
   *
   * @param whole whether the mirror's trees hold only whole transactions
   */
  public Branch finish(Tables mirror, boolean whole) {
    Base catchUp = null;
    if (fed == null) {
      Base planned = planLive(mirror, Map.of()).orElse(null);
      if (planned == null && pending == null) {
        // Only a rebase helps it now.
        overdraft = null;
      }
      if (planned != null && overdraft == null) {
        if (context.complete().containsAll(planned.trees())) {
          fed = planned;
        } else if (!paused) {
          catchUp = planned;
        }
      }
    }
    if (hold != null) {
      hold =
          fed != null && !paused
              ? oldRules.untilFed(hold, fed, overlay, pending != null, whole)
              : oldRules.lasting(hold);
    }
    boolean staysHeld = paused || overdraft != null || (!whole && switchesOnHold());
    Branch.Pending planned = pending == null ? null : plan(pending, mirror, staysHeld);
    if (fed != null) {
      fed = withTargets(fed, context.livePlanner(keepsRows), planned);
    }
    if (hold != null) {
      // A hold that ends by itself is not worth a build.
      hold =
          hold.withBase(
              paused || (fed == null && catchUp == null)
                  ? withTargets(hold.base(), hold.planner(context.draft(), keepsRows), planned)
                  : withoutTargets(hold.base()));
    }
    Branch next =
        new Branch(
            startPosition,
            cutId,
            paused,
            anchor,
            overlay,
            fed,
            hold,
            catchUp,
            planned,
            keepsRows ? true : null,
            overdraft);
    return oldRules.finish(next, mirror);
  }

  private Base withTargets(Base base, TablePlanner planner, Branch.@Nullable Pending change) {
    return base.map(
        overlay.rows().schema(),
        (table, present) ->
            present.building(interim ->
                isOutdatedBy(change, table, interim)
                    ? null
                    : planner.built(anchor, table, interim)));
  }

  private Base withoutTargets(Base base) {
    return base.map(overlay.rows().schema(), (_, table) -> table.building(_ -> null));
  }

  /** A build whose rows the pending switch will discard must not slow that switch's own work. */
  private boolean isOutdatedBy(Branch.@Nullable Pending change, Table table, BaseTable interim) {
    BaseTable next =
        change == null || change.base() == null ? null : change.base().tables().get(table.id());
    return next != null
        && !next.mapping().equals(interim.mapping())
        && !Sets.union(context.complete(), original.base().trees())
            .containsAll(next.placement().trees());
  }

  /** Such a switch may be armed already, so it must stay able to swap. */
  private boolean switchesOnHold() {
    Branch.Pending earlier = original.pending();
    return earlier != null && earlier.base() != null && !earlier.live() && !earlier.isRefused();
  }

  private Branch.Pending plan(Branch.Pending change, Tables mirror, boolean staysHeld) {
    if (mirror.schema().version() < change.anchor().productionVersion()) {
      return change.on(null, false, false);
    }
    Optional<Base> live =
        staysHeld
            ? Optional.empty()
            : plan(change, context.livePlanner(keepsRows), mirror, fed, true);
    Optional<Base> next = live;
    if (live.isEmpty() && hold != null) {
      next =
          plan(change, hold.planner(context.draft(), keepsRows), hold.mirror(), hold.base(), false);
    }
    return change.on(
        next.orElseGet(() -> new Base(mirror.schema().version(), Map.of())),
        live.isPresent(),
        next.isEmpty());
  }

  private Optional<Base> plan(
      Branch.Pending change,
      TablePlanner planner,
      Tables production,
      @Nullable Base present,
      boolean live) {
    Schema schema = change.overlay().rows().schema();
    Map<TableId, BaseTable> kept = keptBy(change, present);
    Set<TableId> missing = live || hold == null ? Set.of() : hold.missing().keySet();
    Optional<Base> built =
        context.plan(
            planner, production, change.anchor(), schema, change.overlay().pinned(), missing, kept);
    if (!Boolean.TRUE.equals(change.defersBuild())) {
      return built;
    }
    Base earlier = change.live() == live ? change.base() : null;
    return built.map(base ->
        base.map(
            schema,
            (table, planned) -> {
              BaseTable chosen = earlier == null ? null : earlier.tables().get(table.id());
              if (chosen != null && chosen.hasSameRowsAs(planned)) {
                // Other trees may be complete by now, but an armed switch must keep its own.
                return chosen;
              }
              return kept.containsKey(table.id()) || change.anchor().needsCopy(planned.mapping())
                  ? planned
                  : planner
                      .interim(table, planned, presentTable(present, table.id()))
                      .orElse(planned);
            }));
  }

  private TablePlanner.@Nullable Present presentTable(@Nullable Base base, TableId id) {
    BaseTable table = base == null ? null : base.tables().get(id);
    return table == null
        ? null
        : new TablePlanner.Present(overlay.rows().schema().table(id), table);
  }

  private Map<TableId, BaseTable> keptBy(Branch.Pending change, @Nullable Base base) {
    return base == null || change.anchor().productionVersion() != anchor.productionVersion()
        ? Map.of()
        : Maps.filterKeys(
            untouched(base, change.change()),
            table ->
                Objects.equals(overlay.pinned().get(table), change.overlay().pinned().get(table))
                    && anchor.masking().of(table).equals(change.anchor().masking().of(table)));
  }

  private static Map<TableId, BaseTable> untouched(Base base, SchemaChange change) {
    Map<TableId, BaseTable> tables = new HashMap<>(base.tables());
    change.tables().forEach(table -> tables.remove(table.id()));
    return tables;
  }

  /**
   * Freezes what the branch reads, and all of production's rows, so that it can still be altered.
   */
  private void hold(LogTail at, Tables mirror) {
    hold(new FreezeId(context.draft().newId()), at, mirror);
  }

  private void hold(FreezeId freeze, LogTail at, Tables mirror) {
    Base base = Objects.requireNonNull(fed);
    Set<TreeId> trees = base.trees();
    mirror.placements().values().forEach(placement -> trees.add(placement.rows()));
    Map<TreeId, TreeDef> forest = context.store().forest().trees();
    Map<TreeId, TreeDef> frozen =
        trees.stream()
            .filter(forest::containsKey)
            .collect(Collectors.toMap(tree -> tree, forest::get));
    hold = new Hold(freeze, at, mirror, frozen, withoutTargets(base), null, null, null);
  }
}
