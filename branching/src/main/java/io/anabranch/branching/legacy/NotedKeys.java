package io.anabranch.branching.legacy;

import com.google.common.base.Suppliers;
import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a branch has replaced or deleted, each under its {@link RowIdentity}
 * and with a {@link HoldNote}.
 */
final class NotedKeys {
  static final Layout LAYOUT = new Layout(List.of(), List.of());

  private final StoreReader store;
  private final HoldTree tree;
  private final TreeId ownRows;
  private final RowIdentity identity;
  private final @Nullable BaseTable base;
  private final long baseVersion;
  private final long anchorVersion;
  private final KeyMappings mappings;
  private final Map<Long, Function<Bytes, Optional<Bytes>>> formerKeys = new HashMap<>(0);
  private final Trees trees;
  private final @Nullable Function<Bytes, Optional<Bytes>> ofRow;
  private final boolean followsFromOwnKey;
  private final boolean notesInserts;
  private final Supplier<BiFunction<HoldNote.Kind, Bytes, Bytes>> ofFoundRow;

  NotedKeys(Branch branch, TableId table, StoreReader store, History history) {
    this.store = store;
    tree = OldBranch.holds(branch, table);
    ownRows = branch.overlay().rows().placement(table).rows();
    base = branch.base().tables().get(table);
    baseVersion = branch.base().productionVersion();
    anchorVersion = branch.anchor().productionVersion();
    mappings = new KeyMappings(history);
    identity = OldBranch.identity(branch, table);
    trees = branch.baseTrees(store);
    RowMapping fromRow = identity.fromRow();
    ofRow = fromRow == null ? null : RowIdentity.keysBy(fromRow);
    followsFromOwnKey = identity.followsFromOwnKey();
    notesInserts = notesInserts(branch.schema().table(table), identity);
    ofFoundRow = Suppliers.memoize(() -> notesOfFoundRows(branch, table, history));
  }

  /** Only there can a branch get a key that production will use without anybody's choosing it. */
  static boolean notesInserts(Table table, RowIdentity identity) {
    return identity.isOwnKey()
        && table.primaryKey().columns().stream()
            .anyMatch(id -> table.column(id).identity() != null);
  }

  /**
   * Hides the row that a write replaces, and returns its identity. The feed takes no locks, so
   * production may have moved that row since the statement found it.
   *
   * @param wasOwn whether the branch had written the row before
   */
  Optional<Bytes> note(Batch batch, RowChange change, boolean wasOwn) {
    Bytes source = change.source();
    boolean foundRow = source == null ? change.before() != null : source.length() > 0;
    Optional<Bytes> held = held(change, wasOwn, foundRow);
    held.ifPresent(key -> {
      Bytes note = HoldNote.WRITTEN;
      if (change.after() == null) {
        note = deleted(batch, change, key);
      } else if (!wasOwn && foundRow) {
        note = withRow(HoldNote.Kind.REPLACED, change, key);
      } else if (!wasOwn && tree.get(batch, key) == null) {
        note = notesInserts ? HoldNote.INSERTED : HoldNote.NEW;
      }
      tree.hide(batch, key, note);
    });
    return held;
  }

  private Optional<Bytes> held(RowChange change, boolean wasOwn, boolean foundRow) {
    Bytes source = change.source();
    Bytes row = change.before() != null ? change.before() : change.after();
    if (identity.isOwnKey()) {
      return Optional.of(change.key());
    }
    Optional<Bytes> named =
        wasOwn ? Optional.empty() : identity.namedBy(source).or(() -> renamed(change));
    if (named.isPresent()) {
      return named;
    }
    if (ofRow != null && row != null && (followsFromOwnKey || (!wasOwn && foundRow))) {
      return ofRow.apply(row);
    }
    // Deleting an own row must not uncover a row that arrived later under its key.
    return (wasOwn ? change.after() == null : foundRow) ? rowAt(change.key()) : Optional.empty();
  }

  /**
   * The keys may move after a commit's last check. Its row is then the one under its key, if that
   * had the identity in its source.
   */
  private Optional<Bytes> renamed(RowChange change) {
    RowIdentity.Name name = RowIdentity.Name.in(change.source()).orElse(null);
    if (name == null || base == null) {
      return Optional.empty();
    }
    Function<Bytes, Optional<Bytes>> formerly =
        formerKeys.computeIfAbsent(
            Objects.requireNonNullElse(name.version(), anchorVersion),
            version ->
                mappings
                    .keyOf(base.source(), baseVersion, version)
                    .map(RowIdentity::keysBy)
                    .orElse(_ -> Optional.empty()));
    TreeReader rows = trees.open(base.sourceRows());
    return base.sourceKeys(change.key(), trees).stream()
        .filter(key ->
            Optional.ofNullable(rows.get(key)).flatMap(formerly).equals(Optional.of(name.key())))
        .findFirst()
        .flatMap(identity.ofSource(base, trees));
  }

  /** Holds the row that an own row keeps from showing, before a change of key parts the two. */
  void holdMasked(Batch batch, Bytes ownKey) {
    rowAt(ownKey).ifPresent(key -> tree.hide(batch, key, HoldNote.WRITTEN));
  }

  private Optional<Bytes> rowAt(Bytes ownKey) {
    return base == null
        ? Optional.empty()
        : base.sourceKeys(ownKey, trees).stream()
            .findFirst()
            .flatMap(identity.ofSource(base, trees));
  }

  /** Of several rows that have the key by now, only an earlier note tells which was replaced. */
  private Bytes deleted(Batch batch, RowChange change, Bytes held) {
    HoldNote earlier =
        HoldNote.decode(Objects.requireNonNullElse(tree.get(batch, held), HoldNote.WRITTEN));
    return earlier.row() != null && base != null && base.sourceKeys(change.key(), trees).size() > 1
        ? earlier.asDeleted()
        : withRow(HoldNote.Kind.DELETED, change, held);
  }

  /** Notes production's row if it still has the key, and otherwise the one that the write found. */
  private Bytes withRow(HoldNote.Kind kind, RowChange change, Bytes held) {
    Bytes row =
        base == null
            ? null
            : base.sourceKeys(change.key(), trees).stream()
                .findFirst()
                .filter(key ->
                    identity.isOwnKey()
                        || identity.ofSource(base, trees).apply(key).equals(Optional.of(held)))
                .map(trees.open(base.sourceRows())::get)
                .orElse(null);
    if (base != null && row != null) {
      return HoldNote.of(kind, baseVersion, base.source().layout(), row);
    }
    return change.before() == null
        ? HoldNote.WRITTEN
        : ofFoundRow.get().apply(kind, change.before());
  }

  /** A table that production has dropped may come back, so its rows are noted as of the anchor. */
  private BiFunction<HoldNote.Kind, Bytes, Bytes> notesOfFoundRows(
      Branch branch, TableId table, History history) {
    if (base != null) {
      return notes(base.mapping(), base.mapping().from(), baseVersion);
    }
    SwitchPlan.Anchor anchor = branch.anchor();
    Table anchored = history.formerTable(table, anchor.productionVersion()).orElse(null);
    if (anchored == null || KeyMappings.isCreated(anchor, table)) {
      return (_, _) -> HoldNote.WRITTEN;
    }
    return notes(
        KeyMappings.edit(anchor, branch.schema().table(table)),
        anchored.layout(),
        anchor.productionVersion());
  }

  /** Returns what notes a row of the branch, with as much of production's as it tells. */
  private static BiFunction<HoldNote.Kind, Bytes, Bytes> notes(
      RowMapping toBranch, Layout source, long version) {
    Map<ColumnId, Expr> values = toBranch.recoverable();
    source
        .fields()
        .forEach(field -> values.putIfAbsent(field.id(), Exprs.constant(field.type(), null)));
    Optional<Translator> back =
        RowMapping.tryOf(toBranch.to(), source, values).map(Translator::new);
    return (kind, row) ->
        back.flatMap(way -> RowIdentity.translate(way, row))
            .map(found -> HoldNote.of(kind, version, source, found.row()))
            .orElse(HoldNote.WRITTEN);
  }

  boolean any() {
    return store.tree(tree.id(), null).count() > 0;
  }

  /** Version 0.2.0 noted no keys in a table that production lacked. */
  boolean missOwnRows() {
    return store.tree(tree.id(), null).count() < store.tree(ownRows, null).count();
  }

  /** Gives each own row its hold, where its primary key says which row of production it is. */
  void addOwnRows(Batch batch, Placement own, RowIdentity next) {
    if (!next.isOwnKey() && !next.followsFromOwnKey()) {
      return;
    }
    BiFunction<Bytes, Bytes, Optional<Bytes>> holds = next.ofOwnRow();
    try (RowCursor rows = store.tree(own.rows(), null).scan(KeyRange.ALL, false)) {
      while (rows.next()) {
        holds
            .apply(rows.key(), rows.value())
            .ifPresent(key -> tree.hide(batch, key, HoldNote.OWN_ROW));
      }
    }
  }
}
