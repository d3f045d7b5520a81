package io.anabranch.branching.branch;

import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides each table's {@link RowIdentity} while one command is applied. An identity moves on in
 * two cases only: at a rebase, and when production and the branch have come to share a new key.
 */
final class Identities {
  private record Versions(long from, long to) {}

  /** A table as it was before a change of the branch, which may have given it another id. */
  private record Former(Table table, RowIdentity identity, long version, boolean keepsOwnKey) {}

  private final ChangeContext context;
  private final Map<Versions, Span> spans = new HashMap<>();
  private final Set<TreeId> carriedByRows = new HashSet<>();
  private @Nullable Tables beforeSwap;

  Identities(ChangeContext context) {
    this.context = context;
  }

  /** Notes the mirror's tables as they are stored, where this command is a swap of production's. */
  void swapsFrom(Tables mirror) {
    beforeSwap = mirror;
  }

  /** Returns the trees of hidden keys whose translation took production's rows. */
  Set<TreeId> carriedByRows() {
    return carriedByRows;
  }

  /** Returns a changed branch's overlay with its identities, and moves hidden keys to match. */
  Overlay settle(Branch before, Branch after) {
    boolean switched = before.schema().version() != after.schema().version();
    if (!switched
        && before.overlay().identities() != null
        && before.overlay().hidden().equals(after.overlay().hidden())
        && before.base().productionVersion() == after.base().productionVersion()) {
      return after.overlay();
    }
    SchemaChange change =
        switched ? Objects.requireNonNull(before.pending()).change() : SchemaChange.NONE;
    Map<TableId, Former> formers = formers(before, after.overlay(), change);
    Map<TableId, RowIdentity> identities = new HashMap<>();
    for (Table table : after.schema().tables()) {
      identities.put(table.id(), settle(before, formers.get(table.id()), after, table));
    }
    return after.overlay().with(identities);
  }

  private RowIdentity settle(Branch before, @Nullable Former former, Branch after, Table table) {
    if (isCreated(after.anchor(), table.id())) {
      // Its keys are noted in case production gets the same table, until they change.
      return former == null || former.keepsOwnKey()
          ? RowIdentity.SHARED_KEY
          : RowIdentity.SOURCE_KEY;
    }
    Base base = after.base();
    BaseTable rows = base.tables().get(table.id());
    long version = version(before, former, after.anchor());
    RowIdentity identity = describe(table, version, after.anchor(), base);
    if (!identity.isOwnKey()
        && rows != null
        && rows.keepsKey()
        && base.productionVersion() > version
        && (!leavesHold(before, after) || isStored(rows) || beforeSwap != null)) {
      version = base.productionVersion();
      identity = describe(table, version, after.anchor(), base);
    }
    if (former == null) {
      return identity;
    }
    TableId id = former.table().id();
    HiddenKeys keys = new HiddenKeys(before, id, context.store());
    boolean unnoted =
        (before.overlay().identities() == null || isCreated(before.anchor(), id))
            && keys.missOwnRows();
    boolean same = keepsBytes(before, former, identity, version);
    if (!same && keys.any()) {
      KeyChange change = change(before, former, version);
      if (change.ofKey() == null && change.ofRow() != null) {
        carriedByRows.add(after.overlay().hidden(table.id()));
      }
      try (Snapshot unchanged = context.store().snapshot()) {
        new HiddenKeys(before, id, unchanged)
            .carryOver(context.batch(), change, newRows(before, former, after, table, version));
      }
    }
    if (!same || unnoted || (identity.isOwnKey() && !former.identity().isOwnKey())) {
      keys.addOwnRows(context.batch(), after.overlay().rows().placement(table.id()), identity);
    }
    return identity;
  }

  /** Returns a pending switch with what it needs to read the hidden keys as they still are. */
  Branch.Pending plan(Branch branch, Branch.Pending pending) {
    Base base = pending.base();
    if (base == null) {
      return pending;
    }
    Map<TableId, Former> formers = formers(branch, pending.overlay(), pending.change());
    Map<TableId, RowIdentity> identities = new HashMap<>();
    Map<TableId, KeyChange> changes = new HashMap<>();
    for (Table table : pending.overlay().rows().schema().tables()) {
      BaseTable rows = base.tables().get(table.id());
      Former former = formers.get(table.id());
      if (rows == null || former == null) {
        continue;
      }
      long version = version(branch, former, pending.anchor());
      RowIdentity identity = describe(table, version, pending.anchor(), base);
      if (!keepsBytes(branch, former, identity, version)) {
        RowMapping back = formerKey(branch, former, rows, base).orElse(null);
        identity = new RowIdentity(null, false, null, back);
        if (back == null) {
          changes.put(table.id(), change(branch, former, base.productionVersion()));
        }
      }
      identities.put(table.id(), identity);
    }
    return pending.with(pending.overlay().with(identities), changes);
  }

  private static long version(Branch before, @Nullable Former former, SwitchPlan.Anchor anchor) {
    return former == null
            || before.anchor().productionVersion() != anchor.productionVersion()
            || isCreated(before.anchor(), former.table().id())
        ? anchor.productionVersion()
        : former.version();
  }

  /** Pairs tables by their trees of hidden keys, so a table that was reset has no former self. */
  private static Map<TableId, Former> formers(Branch before, Overlay after, SchemaChange change) {
    Map<TreeId, TableId> owners = new HashMap<>();
    after.hidden().forEach((table, tree) -> owners.put(tree, table));
    Map<TableId, Former> formers = new HashMap<>();
    for (Table table : before.schema().tables()) {
      TableId heir = owners.get(before.overlay().hidden(table.id()));
      if (heir != null) {
        BaseTable rows = before.base().tables().get(table.id());
        RowIdentity identity = before.overlay().identity(table.id(), rows);
        long version = before.identityVersion(table.id());
        boolean keepsKey =
            !(change.find(table.id()).orElse(null) instanceof TableChange.Altered altered)
                || altered.rows().keepsKey();
        formers.put(heir, new Former(table, identity, version, identity.isOwnKey() && keepsKey));
      }
    }
    return formers;
  }

  private RowIdentity describe(Table table, long version, SwitchPlan.Anchor anchor, Base base) {
    RowMapping edit =
        anchor.edits().find(table.id()).orElse(null) instanceof TableChange.Altered altered
            ? altered.rows()
            : RowMapping.identity(table.layout());
    Optional<RowMapping> ofAnchored =
        span(anchor.productionVersion(), version).key(table.id(), edit.from());
    boolean isAnchors = ofAnchored.filter(RowMapping::keepsKey).isPresent();
    Optional<RowMapping> fromRow = ofAnchored.flatMap(key -> overEdited(key, edit));
    BaseTable rows = base.tables().get(table.id());
    RowMapping fromSource =
        rows == null
            ? null
            : sourceKey(rows, base, version).filter(key -> !key.keepsKey()).orElse(null);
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

  /** Returns whether the hidden keys are right as they are under the next identity. */
  private boolean keepsBytes(Branch before, Former former, RowIdentity next, long version) {
    return (former.keepsOwnKey() && next.isOwnKey())
        || nextKey(before, former, version).filter(RowMapping::keepsKey).isPresent();
  }

  private Optional<RowMapping> nextKey(Branch before, Former former, long version) {
    return isCreated(before.anchor(), former.table().id())
        ? Optional.empty()
        : span(former.version(), version).key(former.table().id(), former.table().layout());
  }

  private KeyChange change(Branch before, Former former, long version) {
    BaseTable rows = before.base().tables().get(former.table().id());
    return new KeyChange(
        rows == null ? null : sourceKey(rows, before.base(), version).orElse(null),
        nextKey(before, former, version)
            .filter(RowMapping::readsOnlyKey)
            .map(key -> key.reading(key.from().keyOnly()))
            .orElse(null));
  }

  /** Returns the later rows that the branch reads next, if they tell both of their identities. */
  private HiddenKeys.@Nullable NewRows newRows(
      Branch before, Former former, Branch after, Table table, long version) {
    BaseTable rows = after.base().tables().get(table.id());
    if (rows == null
        || !leavesHold(before, after)
        || isCreated(before.anchor(), former.table().id())) {
      return null;
    }
    if (isStored(rows)) {
      return newRows(
          rows.source(), rows.sourceRows(), after.base().productionVersion(), former, version);
    }
    // A swap's rows can be read only once it has committed, and its old ones are of the same
    // moment.
    Tables old = beforeSwap;
    return old == null || !old.placements().containsKey(table.id())
        ? null
        : newRows(
            old.schema().table(table.id()),
            old.placement(table.id()).rows(),
            old.schema().version(),
            former,
            version);
  }

  private HiddenKeys.@Nullable NewRows newRows(
      Table source, TreeId rows, long at, Former former, long version) {
    RowMapping oldKey = keyOf(source, at, former.version()).orElse(null);
    RowMapping newKey = keyOf(source, at, version).orElse(null);
    return oldKey == null || newKey == null
        ? null
        : new HiddenKeys.NewRows(context.store().tree(rows, null), oldKey, newKey);
  }

  /** Only then does a branch come to rows of another moment. */
  private static boolean leavesHold(Branch before, Branch after) {
    return before.hold() != null && after.hold() == null;
  }

  private boolean isStored(BaseTable rows) {
    return context.store().forest().trees().get(rows.sourceRows()) instanceof TreeDef.Root root
        && root.layout().equals(rows.source().layout());
  }

  private Optional<RowMapping> formerKey(Branch before, Former former, BaseTable rows, Base base) {
    return isCreated(before.anchor(), former.table().id())
        ? Optional.empty()
        : sourceKey(rows, base, former.version());
  }

  /** Returns how the production rows of a base give their key at a version. */
  private Optional<RowMapping> sourceKey(BaseTable rows, Base base, long version) {
    return keyOf(rows.source(), base.productionVersion(), version);
  }

  private Optional<RowMapping> keyOf(Table source, long at, long version) {
    Layout layout = source.layout();
    return span(at, version).key(source.id(), layout).map(key -> key.reading(layout));
  }

  private static boolean isCreated(SwitchPlan.Anchor anchor, TableId table) {
    return anchor.edits().find(table).orElse(null) instanceof TableChange.Created;
  }

  private Span span(long from, long to) {
    return spans.computeIfAbsent(new Versions(from, to), _ -> context.history().span(from, to));
  }
}
