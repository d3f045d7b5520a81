package io.anabranch.branching.branch;

import io.anabranch.branching.placement.ForestDraft;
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
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides each table's {@link RowIdentity} while one command is applied. One that is the branch's
 * own key moves on only at a rebase, or when production gives up a key that both had taken. Any
 * other follows production's key.
 */
final class Identities {

  private final KeyMappings mappings;
  private final KeyMovers movers;
  private final Store store;

  private final Set<TreeId> carriedByRows = new HashSet<>();

  Identities(History history, Store store) {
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
        KeyMove move = swapped == null ? null : swapped.moves().get(former.table().id());
        overlay = overlay.withHidden(table.id(), carry(batch, before, former, after, next, move));
      }
    }
    return overlay.with(identities);
  }

  private NextTable next(Branch before, @Nullable FormerTable former, Branch after, Table table) {
    Base base = after.base();
    BaseTable rows = base.tables().get(table.id());
    boolean leavesHold = before.hold() != null && after.hold() == null;
    long version = version(before, former, after.anchor());
    RowIdentity identity = describe(table, version, after.anchor(), base);
    long anchored = after.anchor().productionVersion();
    if (rows != null && base.productionVersion() > version) {
      // Rows that share an old key collide on the branch if that is its own key. Otherwise they all
      // show, and one hold would hide them all.
      boolean follows = !identity.isOwnKey() && (rows.keepsKey() || identity.fromSource() != null);
      // A shared key that production gives up again, as by a revert, leaves no trace.
      boolean returns =
          identity.version() != null
              && mappings.sourceKey(rows, base, anchored).filter(RowMapping::keepsKey).isPresent();
      if ((follows || returns) && mayMove(before, former, after, table, follows)) {
        version = follows ? base.productionVersion() : anchored;
        identity = describe(table, version, after.anchor(), base);
      }
    }
    Trees trees = leavesHold ? Trees.live(store) : before.baseTrees(store);
    boolean switched = before.schema().version() != after.schema().version();
    return new NextTable(table, identity, version, base, trees, leavesHold, switched);
  }

  /** A long move is put off while the old key is unique, or until the rebase that ends a merge. */
  private boolean mayMove(
      Branch before, @Nullable FormerTable former, Branch after, Table table, boolean follows) {
    BaseTable rows = Objects.requireNonNull(after.base().tables().get(table.id()));
    boolean leavesHold = before.hold() != null && after.hold() == null;
    if (leavesHold && !movers.canRead(rows)) {
      return false;
    }
    if (former == null) {
      return true;
    }
    boolean isOwnMerge = table.primaryKey().id().equals(rows.source().primaryKey().id());
    boolean canWait =
        !follows
            || isOwnMerge
            || mappings.staysUnique(before, former, after.base().productionVersion());
    return !canWait || movers.movesAtOnce(before, former, rows, leavesHold);
  }

  /** Makes a table's hidden keys those of its next identity, and returns their tree. */
  private TreeId carry(
      Batch batch,
      Branch before,
      FormerTable former,
      Branch after,
      NextTable next,
      @Nullable KeyMove move) {
    TableId id = former.table().id();
    HiddenKeys keys = new HiddenKeys(before, id, store);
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
      try (Snapshot unchanged = store.snapshot()) {
        KeyMover mover = movers.mover(batch, before, former, next, unchanged);
        if (move != null && moved) {
          move.finish(batch, store, mover);
        } else {
          mover.rewrite(batch, tree);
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
  Branch.Pending plan(ForestDraft draft, Branch branch, Branch.Pending pending) {
    Base base = pending.base();
    if (base == null) {
      return pending.with(pending.overlay(), null, Map.of());
    }
    Map<TableId, FormerTable> formers = formers(branch, pending.overlay(), pending.change());
    Map<TableId, RowIdentity> identities = new HashMap<>();
    Map<TableId, KeyChange> changes = new HashMap<>();
    Map<TableId, KeyMove> moves = new HashMap<>();
    for (Table table : pending.overlay().rows().schema().tables()) {
      BaseTable rows = base.tables().get(table.id());
      FormerTable former = formers.get(table.id());
      if (former == null
          || (rows == null && !KeyMappings.isCreated(pending.anchor(), table.id()))) {
        continue;
      }
      long version = version(branch, former, pending.anchor());
      RowIdentity identity = describe(table, version, pending.anchor(), base);
      boolean same = mappings.keepsBytes(branch, former, identity, version);
      if (!same || former.uncoversRows()) {
        KeyMove.Phase first =
            same
                ? KeyMove.Phase.MASKED_ONLY
                : former.uncoversRows() ? KeyMove.Phase.MASKED : KeyMove.Phase.LOOKUP;
        KeyMove begun = pending.moves().get(former.table().id());
        moves.put(
            former.table().id(),
            begun != null && begun.leads(former.version(), version)
                ? begun.as(identity)
                : KeyMove.begin(draft, former.version(), version, identity, first));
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
    return pending.with(pending.overlay().with(identities), changes, moves);
  }

  /** Returns what moves the hidden keys of a table that has a {@link KeyMove}. */
  KeyMove.Route route(Batch batch, Branch branch, TableId table) {
    Branch.Pending pending = Objects.requireNonNull(branch.pending());
    KeyMove move = Objects.requireNonNull(pending.moves().get(table));
    Map.Entry<TableId, FormerTable> heir =
        formers(branch, pending.overlay(), pending.change()).entrySet().stream()
            .filter(entry -> entry.getValue().table().id().equals(table))
            .findFirst()
            .orElseThrow();
    var next =
        new NextTable(
            pending.overlay().rows().schema().table(heir.getKey()),
            move.identity(),
            move.to(),
            Objects.requireNonNull(pending.base()),
            pending.live() ? Trees.live(store) : branch.baseTrees(store),
            pending.live() && branch.hold() != null,
            true);
    FormerTable former = heir.getValue();
    HiddenKeys hidden = new HiddenKeys(branch, table, store);
    return new KeyMove.Route(
        movers.mover(batch, branch, former, next, store),
        former.ownRowsAs(move.identity()),
        former.uncoversRows() ? key -> hidden.holdMasked(batch, key) : _ -> {});
  }

  private static long version(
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
        BaseTable rows = before.base().tables().get(table.id());
        RowIdentity identity = before.overlay().identity(table.id(), rows);
        long version = before.identityVersion(table.id());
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
    RowMapping edit =
        anchor.edits().find(table.id()).orElse(null) instanceof TableChange.Altered altered
            ? altered.rows()
            : RowMapping.identity(table.layout());
    Optional<RowMapping> ofAnchored =
        mappings.span(anchor.productionVersion(), version).key(table.id(), edit.from());
    boolean isAnchors = ofAnchored.filter(RowMapping::keepsKey).isPresent();
    Optional<RowMapping> fromRow = ofAnchored.flatMap(key -> overEdited(key, edit));
    BaseTable rows = base.tables().get(table.id());
    RowMapping fromSource =
        rows == null
            ? null
            : mappings.sourceKey(rows, base, version).filter(key -> !key.keepsKey()).orElse(null);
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
