package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.branch.Overlay;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides each table's {@link RowIdentity} while one command is applied. One that is the branch's
 * own key moves on only at a rebase, or when production gives up a key that both had taken. Any
 * other follows production's key.
 */
final class Identities {
  /** The identity that a table's hidden keys are to have, over these of production's rows. */
  private record Target(
      FormerTable former, long version, RowIdentity identity, @Nullable BaseTable rows) {}

  private final History history;
  private final KeyMappings mappings;
  private final KeyMovers movers;
  private final Store store;

  private final Set<TreeId> carriedByRows = new HashSet<>();

  Identities(History history, Store store) {
    this.history = history;
    mappings = new KeyMappings(history);
    movers = new KeyMovers(mappings, store);
    this.store = store;
  }

  /** Notes the mirror's tables as they are stored, where this command is a swap of production's. */
  void swapsFrom(Tables mirror) {
    movers.swapsFrom(mirror);
  }

  /** Returns the trees of hidden keys whose translation took production's rows. */
  Set<TreeId> carriedByRows() {
    return carriedByRows;
  }

  /** Returns a changed branch's overlay with its identities, and moves hidden keys to match. */
  Overlay settle(Batch batch, Branch before, Branch after) {
    boolean switched = before.schema().version() != after.schema().version();
    if (!switched
        && before.overlay().identities() != null
        && before.overlay().hidden().equals(after.overlay().hidden())
        && before.base().productionVersion() == after.base().productionVersion()) {
      return after.overlay();
    }
    Branch.Pending swapped = switched ? Objects.requireNonNull(before.pending()) : null;
    Map<TableId, FormerTable> formers =
        formers(before, after.overlay(), swapped == null ? SchemaChange.NONE : swapped.change());
    Map<TableId, RowIdentity> identities = new HashMap<>();
    Overlay overlay = after.overlay();
    for (Table table : after.schema().tables()) {
      FormerTable former = formers.get(table.id());
      if (KeyMappings.isCreated(after.anchor(), table.id())
          && (former == null || former.keepsOwnKey())) {
        continue;
      }
      NextTable next = next(before, former, after, table);
      identities.put(table.id(), next.identity());
      if (former != null) {
        Rekeying move =
            switched || before.pending() == null
                ? OldBranch.moves(before).get(former.table().id())
                : null;
        overlay = overlay.withHidden(table.id(), carry(batch, before, former, after, next, move));
      }
    }
    return OldBranch.with(overlay, identities);
  }

  private NextTable next(Branch before, @Nullable FormerTable former, Branch after, Table table) {
    Base base = after.base();
    BaseTable rows = base.tables().get(table.id());
    boolean leavesHold = before.hold() != null && after.hold() == null;
    long version =
        rows == null || !leavesHold || movers.canRead(rows)
            ? version(before, former, table, after.anchor(), base)
            : anchoredVersion(before, former, after.anchor());
    RowIdentity identity = describe(table, version, after.anchor(), base);
    Trees trees = leavesHold ? Trees.live(store) : before.baseTrees(store);
    boolean switched = before.schema().version() != after.schema().version();
    return new NextTable(table, identity, version, base, trees, leavesHold, switched);
  }

  /** Returns the version of production's schema whose key a table's hidden keys are next. */
  private long version(
      Branch before,
      @Nullable FormerTable former,
      Table table,
      SwitchPlan.Anchor anchor,
      Base base) {
    long version = anchoredVersion(before, former, anchor);
    BaseTable rows = base.tables().get(table.id());
    if (rows == null || base.productionVersion() <= version) {
      return version;
    }
    RowIdentity identity = describe(table, version, anchor, base);
    // Rows that share an old key collide on the branch if that is its own key. Otherwise they all
    // show, and one hold would hide them all.
    if (!identity.isOwnKey() && (rows.keepsKey() || identity.fromSource() != null)) {
      return base.productionVersion();
    }
    // A shared key that production gives up again, as by a revert, leaves no trace.
    long anchored = anchor.productionVersion();
    return identity.version() != null
            && mappings.sourceKey(rows, base, anchored).filter(RowMapping::keepsKey).isPresent()
        ? anchored
        : version;
  }

  /** Returns whether it takes more than one log entry to move a branch's keys to fed rows. */
  boolean movesInSlices(Branch branch, Base fed) {
    return branch.base().productionVersion() != fed.productionVersion()
        && feedingTargets(branch, fed)
            .anyMatch(target -> {
              BaseTable rows = target.rows();
              boolean leavesHold = branch.hold() != null;
              return rows != null
                  && (!movers.canRead(rows)
                      || !movers.movesAtOnce(branch, target.former(), rows, leavesHold));
            });
  }

  /** Returns the tables whose hidden keys change when a branch reads these rows. */
  Set<TableId> rekeyedBy(Branch branch, Base fed) {
    return feedingTargets(branch, fed)
        .map(target -> target.former().table().id())
        .collect(Collectors.toSet());
  }

  /** Returns the moves that must be done before a held branch reads fed rows. */
  Map<TableId, Rekeying> planFeeding(ForestDraft draft, Branch branch, Base fed) {
    Map<TableId, Rekeying> begun = branch.pending() == null ? OldBranch.moves(branch) : Map.of();
    Map<TableId, Rekeying> moves = new HashMap<>();
    feedingTargets(branch, fed)
        .forEachOrdered(target -> {
          TableId table = target.former().table().id();
          moves.put(
              table, rekeying(draft, target, begun.get(table), KeyMove.Phase.LOOKUP, null, null));
        });
    return moves;
  }

  /** They come in the schema's order, so that replicas agree. */
  private Stream<Target> feedingTargets(Branch branch, Base fed) {
    Map<TableId, FormerTable> formers = formers(branch, branch.overlay(), SchemaChange.NONE);
    return branch.schema().tables().stream()
        .filter(table -> fed.tables().containsKey(table.id()))
        .map(table ->
            target(
                branch,
                Objects.requireNonNull(formers.get(table.id())),
                table,
                branch.anchor(),
                fed))
        .filter(target -> !keepsBytes(branch, target));
  }

  private Target target(
      Branch branch, FormerTable former, Table table, SwitchPlan.Anchor anchor, Base base) {
    long version = version(branch, former, table, anchor, base);
    return new Target(
        former, version, describe(table, version, anchor, base), base.tables().get(table.id()));
  }

  private boolean keepsBytes(Branch branch, Target target) {
    return mappings.keepsBytes(branch, target.former(), target.identity(), target.version());
  }

  /**
   * Begins a move, or goes on with one that leads the same way.
   *
   * @param freeze the one in which the branch stays, if the keys must move by the mirror's rows too
   */
  private static Rekeying rekeying(
      ForestDraft draft,
      Target target,
      @Nullable Rekeying begun,
      KeyMove.Phase first,
      @Nullable FreezeId freeze,
      @Nullable Base mirror) {
    long from = target.former().version();
    Rekeying kept =
        begun != null
                && begun.leads(from, target.version())
                && Objects.equals(begun.freeze(), freeze)
            ? begun
            : null;
    Rekeying.Ahead ahead =
        freeze == null || mirror == null
            ? null
            : new Rekeying.Ahead(
                freeze,
                mirror,
                kept == null
                    ? KeyMove.begin(draft, KeyMove.Phase.LOOKUP)
                    : Objects.requireNonNull(kept.ahead()).move());
    return new Rekeying(
        from,
        target.version(),
        target.identity(),
        kept == null ? draft.root(HiddenKeys.LAYOUT) : kept.keys(),
        kept == null ? KeyMove.begin(draft, first) : kept.move(),
        ahead);
  }

  /** Returns one table of the mirror's, as a branch without edits would read it. */
  private static Base asStored(Tables mirror, TableId id) {
    long version = mirror.schema().version();
    if (!mirror.placements().containsKey(id)) {
      return new Base(version, Map.of());
    }
    Table table = mirror.schema().table(id);
    Placement placement = mirror.placement(id);
    return new Base(
        version,
        Map.of(
            id,
            new BaseTable(
                table, placement.rows(), RowMapping.identity(table.layout()), null, placement)));
  }

  /** Makes a table's hidden keys those of its next identity, and returns their tree. */
  private TreeId carry(
      Batch batch,
      Branch before,
      FormerTable former,
      Branch after,
      NextTable next,
      @Nullable Rekeying move) {
    TableId id = former.table().id();
    NotedKeys keys = new NotedKeys(before, id, store, history);
    boolean unnoted =
        (before.overlay().identities() == null || KeyMappings.isCreated(before.anchor(), id))
            && keys.missOwnRows();
    boolean same = mappings.keepsBytes(before, former, next.identity(), next.version());
    boolean moved =
        !same && move != null && move.isDone() && move.leads(former.version(), next.version());
    TreeId tree = move != null && moved ? move.keys() : before.overlay().hidden(id);
    if (!same && keys.any()) {
      KeyChange change = mappings.change(before, former, next.identity(), next.version());
      if (change.ofKey() == null && change.ofRow() != null) {
        carriedByRows.add(tree);
      }
      if (!moved) {
        try (Snapshot unchanged = store.snapshot()) {
          movers.mover(batch, before, former, next, unchanged).rewrite(batch);
        }
      }
    }
    if (!moved
        && (!same || unnoted || (next.identity().isOwnKey() && !former.identity().isOwnKey()))) {
      keys.addOwnRows(batch, after.overlay().rows().placement(next.table().id()), next.identity());
    }
    return tree;
  }

  /**
   * Returns a pending switch with what it needs to move the hidden keys, and to read them as they
   * still are.
   */
  Branch.Pending plan(ForestDraft draft, Branch branch, Branch.Pending pending, Tables mirror) {
    Base base = pending.base();
    if (base == null) {
      return OldBranch.with(pending, pending.overlay(), null, Map.of());
    }
    Map<TableId, FormerTable> formers = formers(branch, pending.overlay(), pending.change());
    Map<TableId, RowIdentity> identities = new HashMap<>();
    Map<TableId, KeyChange> changes = new HashMap<>();
    Map<TableId, Rekeying> moves = new HashMap<>();
    for (Table table : pending.overlay().rows().schema().tables()) {
      BaseTable rows = base.tables().get(table.id());
      FormerTable former = formers.get(table.id());
      if (former == null
          || (rows == null && !KeyMappings.isCreated(pending.anchor(), table.id()))) {
        continue;
      }
      Target target = target(branch, former, table, pending.anchor(), base);
      RowIdentity identity = target.identity();
      boolean same = keepsBytes(branch, target);
      if (!same || former.uncoversRows()) {
        KeyMove.Phase first =
            same
                ? KeyMove.Phase.MASKED_ONLY
                : former.uncoversRows() ? KeyMove.Phase.MASKED : KeyMove.Phase.LOOKUP;
        FreezeId freeze = same || pending.live() ? null : OldBranch.freeze(branch);
        moves.put(
            former.table().id(),
            rekeying(
                draft,
                target,
                OldBranch.moves(pending).get(former.table().id()),
                first,
                freeze,
                asStored(mirror, table.id())));
      }
      if (!same) {
        RowMapping back =
            rows == null || former.ownKeyChange(identity).isPresent()
                ? null
                : mappings.formerKey(branch, former, rows, base).orElse(null);
        if (back == null) {
          changes.put(
              table.id(), mappings.change(branch, former, identity, base.productionVersion()));
        }
        identity = new RowIdentity(null, false, null, back);
      }
      identities.put(table.id(), identity);
    }
    return OldBranch.with(pending, OldBranch.with(pending.overlay(), identities), changes, moves);
  }

  /** Returns what moves the hidden keys of a table that has a {@link Rekeying}. */
  Rekeying.Routes routes(Batch batch, Branch branch, TableId table) {
    Rekeying move = Objects.requireNonNull(OldBranch.moves(branch).get(table));
    Branch.Pending pending = branch.pending();
    Overlay after = pending == null ? branch.overlay() : pending.overlay();
    Map.Entry<TableId, FormerTable> heir =
        formers(branch, after, pending == null ? SchemaChange.NONE : pending.change())
            .entrySet()
            .stream()
            .filter(entry -> entry.getValue().table().id().equals(table))
            .findFirst()
            .orElseThrow();
    Table shown = after.rows().schema().table(heir.getKey());
    FormerTable former = heir.getValue();
    boolean live = pending == null || pending.live();
    var next =
        new NextTable(
            shown,
            move.identity(),
            move.to(),
            Objects.requireNonNull(pending == null ? branch.fed() : pending.base()),
            live ? Trees.live(store) : branch.baseTrees(store),
            live && branch.hold() != null,
            true);
    NotedKeys hidden = new NotedKeys(branch, table, store, history);
    Function<Bytes, Optional<Bytes>> ownRows = former.ownRowsAs(move.identity());
    Rekeying.Ahead ahead = move.ahead();
    var route =
        new KeyMove.Route(
            movers.mover(batch, branch, former, next, store),
            new HoldTree(
                move.keys(),
                move.freeze(),
                ahead == null ? HoldTree.Side.BOTH : HoldTree.Side.FROZEN),
            ownRows,
            former.uncoversRows() ? key -> hidden.holdMasked(batch, key) : _ -> {});
    if (ahead == null) {
      return new Rekeying.Routes(route, null);
    }
    BaseTable rows = ahead.mirror().tables().get(shown.id());
    var identity =
        new RowIdentity(move.to(), false, null, fromSource(rows, ahead.mirror(), move.to()));
    var fed =
        new NextTable(shown, identity, move.to(), ahead.mirror(), Trees.live(store), true, false);
    return new Rekeying.Routes(
        route,
        new KeyMove.Route(
            movers.mover(batch, branch, former, fed, store),
            new HoldTree(move.keys(), ahead.freeze(), HoldTree.Side.FED),
            ownRows,
            _ -> {}));
  }

  private @Nullable RowMapping fromSource(@Nullable BaseTable rows, Base base, long version) {
    return rows == null
        ? null
        : mappings.sourceKey(rows, base, version).filter(key -> !key.keepsKey()).orElse(null);
  }

  private static long anchoredVersion(
      Branch before, @Nullable FormerTable former, SwitchPlan.Anchor anchor) {
    return former == null
            || before.anchor().productionVersion() != anchor.productionVersion()
            || KeyMappings.isCreated(before.anchor(), former.table().id())
        ? anchor.productionVersion()
        : former.version();
  }

  /** Pairs tables by their trees of hidden keys, so a table that was reset has no former self. */
  private static Map<TableId, FormerTable> formers(
      Branch before, Overlay after, SchemaChange change) {
    Map<TreeId, TableId> owners = new HashMap<>();
    after.hidden().forEach((table, tree) -> owners.put(tree, table));
    Map<TableId, FormerTable> formers = new HashMap<>();
    for (Table table : before.schema().tables()) {
      TableId heir = owners.get(before.overlay().hidden(table.id()));
      if (heir != null) {
        RowIdentity identity = OldBranch.identity(before, table.id());
        long version = OldBranch.identityVersion(before, table.id());
        RowMapping edit =
            change.find(table.id()).orElse(null) instanceof TableChange.Altered altered
                ? altered.rows()
                : RowMapping.identity(table.layout());
        formers.put(heir, new FormerTable(table, identity, version, edit));
      }
    }
    return formers;
  }

  private RowIdentity describe(Table table, long version, SwitchPlan.Anchor anchor, Base base) {
    if (KeyMappings.isCreated(anchor, table.id())) {
      // Its keys are noted in case production gets the same table.
      return RowIdentity.SHARED_KEY;
    }
    RowMapping edit = KeyMappings.edit(anchor, table);
    Optional<RowMapping> ofAnchored =
        mappings.span(anchor.productionVersion(), version).key(table.id(), edit.from());
    boolean isAnchors = ofAnchored.filter(RowMapping::keepsKey).isPresent();
    Optional<RowMapping> fromRow = ofAnchored.flatMap(key -> overEdited(key, edit));
    BaseTable rows = base.tables().get(table.id());
    RowMapping fromSource = fromSource(rows, base, version);
    boolean isOwnKey =
        (isAnchors && edit.keepsKey())
            || fromRow.filter(RowMapping::keepsKey).isPresent()
            || (rows != null && rows.keepsKey() && fromSource == null);
    return new RowIdentity(
        isAnchors ? null : version, isOwnKey, isOwnKey ? null : fromRow.orElse(null), fromSource);
  }

  /** Restates a key of the anchor's rows for the edited ones, if these still have what it needs. */
  private static Optional<RowMapping> overEdited(RowMapping key, RowMapping edit) {
    Map<ColumnId, Expr> old = edit.recoverable();
    Map<ColumnId, Expr> parts = key.valuesById();
    for (Map.Entry<ColumnId, Expr> part : parts.entrySet()) {
      int field = edit.values().indexOf(part.getValue());
      if (field >= 0) {
        part.setValue(edit.to().fields().get(field).reference());
      } else if (old.keySet().containsAll(Exprs.columns(part.getValue()))) {
        part.setValue(Exprs.substitute(part.getValue(), old));
      } else {
        return Optional.empty();
      }
    }
    return RowMapping.tryOf(edit.to(), key.to(), parts);
  }
}
