package io.anabranch.branching.legacy;

import com.google.common.base.Suppliers;
import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each {@link KeyMover} the rows to go by, among those that every replica can read. */
final class KeyMovers {
  /** Past these, a branch stands still while its keys move in slices. */
  private static final int MOST_KEYS_AT_ONCE = 2_000;

  private static final int MOST_ROWS_AT_ONCE = 20_000;

  private final KeyMappings mappings;
  private final Store store;
  private @Nullable Tables beforeSwap;

  KeyMovers(KeyMappings mappings, Store store) {
    this.mappings = mappings;
    this.store = store;
  }

  void swapsFrom(Tables mirror) {
    beforeSwap = mirror;
  }

  /** Returns whether a branch that leaves a hold for these rows can read any of their moment. */
  boolean canRead(BaseTable rows) {
    return isStored(rows) || beforeSwap != null;
  }

  boolean movesAtOnce(Branch before, FormerTable former, BaseTable next, boolean leavesHold) {
    TableId id = former.table().id();
    long keys = before.overlay().entries(id, store);
    BaseTable rows = before.base().tables().get(id);
    if (keys == 0 || rows == null || (!leavesHold && former.identity().fromSource() == null)) {
      return keys <= MOST_KEYS_AT_ONCE;
    }
    // The move may have to read one of these.
    Stream<TreeReader> tables =
        Stream.concat(
            Stream.of(before.baseTrees(store).open(rows.sourceRows())),
            Stream.ofNullable(leavesHold ? laterRows(id, next) : null)
                .map(tree -> store.tree(tree, null)));
    return keys <= MOST_KEYS_AT_ONCE && tables.allMatch(tree -> tree.count() <= MOST_ROWS_AT_ONCE);
  }

  private @Nullable TreeId laterRows(TableId table, BaseTable next) {
    if (isStored(next)) {
      return next.sourceRows();
    }
    return beforeSwap == null || !beforeSwap.placements().containsKey(table)
        ? null
        : beforeSwap.placement(table).rows();
  }

  KeyMover mover(
      Batch batch, Branch before, FormerTable former, NextTable next, StoreReader reader) {
    KeyMover.Rows later = laterRows(before, former, next);
    return new KeyMover(
        before,
        former.table().id(),
        next.leavesHold()
            ? new HoldTree(before.overlay().hidden(former.table().id()), null)
            : OldBranch.holds(before, former.table().id()),
        reader,
        mappings.change(before, former, next.identity(), next.version()),
        later,
        new Hints(batch, before, former, next, later));
  }

  /** Returns the rows that the branch reads next, if they tell both of their identities. */
  private KeyMover.@Nullable Rows laterRows(Branch before, FormerTable former, NextTable next) {
    BaseTable rows = next.rows();
    TreeId tree = rows == null || !next.leavesHold() ? null : laterRows(next.table().id(), rows);
    if (rows == null
        || tree == null
        || movesAsOfSwap(before, former, next)
        || KeyMappings.isCreated(before.anchor(), former.table().id())) {
      return null;
    }
    // A swap's rows can be read only once it has committed, and its old ones are of the same
    // moment.
    Schema old = isStored(rows) ? null : Objects.requireNonNull(beforeSwap).schema();
    Table source = old == null ? rows.source() : old.table(next.table().id());
    long at = old == null ? next.base().productionVersion() : old.version();
    RowMapping oldKey = mappings.keyOf(source, at, former.version()).orElse(null);
    RowMapping newKey = mappings.keyOf(source, at, next.version()).orElse(null);
    RowMapping converted =
        oldKey != null ? null : convertedKey(source.id(), former.version(), next.version(), at);
    if (converted != null) {
      oldKey = RowMapping.keyOf(converted.to()).reading(source.layout());
    }
    return oldKey == null || newKey == null
        ? null
        : new KeyMover.Rows(tree, store.tree(tree, null), oldKey, newKey, converted);
  }

  private boolean movesAsOfSwap(Branch before, FormerTable former, NextTable next) {
    Swap swap = before.hold() == null ? null : before.hold().swap();
    Table table = former.table();
    return swap != null
        && swap.tables().contains(table.id())
        && mappings
            .span(swap.version(), next.version())
            .key(table.id(), table.layout())
            .filter(RowMapping::keepsKey)
            .isPresent();
  }

  /** A move keeps converted keys between its slices, so they must not depend on the moment. */
  private @Nullable RowMapping convertedKey(TableId table, long from, long to, long at) {
    return mappings
        .convertedKey(table, from, to)
        .filter(key -> mappings.convertedKey(table, from, at).equals(Optional.of(key)))
        .orElse(null);
  }

  /** Goes by the row in a note, and by the own row that has replaced the held one. */
  private final class Hints implements KeyMover.Hints {
    private final Function<Bytes, @Nullable Bytes> ownRow;
    private final FormerTable former;
    private final NextTable next;
    private final boolean isWider;
    private final Supplier<Predicate<Bytes>> taken;
    private final Supplier<Function<Bytes, Optional<Bytes>>> ownRows;
    private final Map<Long, Optional<Function<Bytes, Optional<Bytes>>>> byVersion = new HashMap<>();

    Hints(
        Batch batch,
        Branch before,
        FormerTable former,
        NextTable next,
        KeyMover.@Nullable Rows later) {
      TreeId own = before.overlay().rows().placement(former.table().id()).rows();
      ownRow = key -> batch.get(own, key);
      this.former = former;
      this.next = next;
      isWider = mappings.widens(before, former, next.version());
      taken = Suppliers.memoize(() -> takenKeys(before, former, next, later));
      ownRows = Suppliers.memoize(() -> former.ownRowsAs(next.identity()));
    }

    @Override
    public List<Bytes> formerKeys(Bytes key, Bytes note) {
      Optional<Bytes> own =
          Optional.of(key)
              .filter(_ -> former.identity().isOwnKey())
              .map(ownRow)
              .flatMap(ownRows.get());
      return Stream.concat(notedKey(note).stream(), own.stream()).toList();
    }

    @Override
    public Optional<Bytes> freeKey(Bytes note) {
      return HoldNote.decode(note).kind() == HoldNote.Kind.DELETED
          ? notedKey(note).filter(key -> !taken.get().test(key))
          : Optional.empty();
    }

    @Override
    public boolean holdsOnlyItself(Bytes note) {
      return isWider && HoldNote.decode(note).foundNoRow();
    }

    private Optional<Bytes> notedKey(Bytes stored) {
      HoldNote note = HoldNote.decode(stored);
      Bytes row = note.row();
      BaseTable rows = next.rows();
      return row == null || rows == null
          ? Optional.empty()
          : byVersion
              .computeIfAbsent(
                  Objects.requireNonNull(note.version()),
                  at ->
                      mappings
                          .keyOfFormerRow(rows.source(), at, next.version())
                          .map(RowIdentity::keysBy))
              .flatMap(keys -> keys.apply(row));
    }
  }

  /** Reads only trees that every replica has. Where none can tell, each key counts as taken. */
  private Predicate<Bytes> takenKeys(
      Branch before, FormerTable former, NextTable next, KeyMover.@Nullable Rows later) {
    BaseTable rows = Objects.requireNonNull(next.rows());
    BaseTable present = before.base().tables().get(former.table().id());
    boolean isHeld = before.hold() != null && !next.leavesHold();
    if (next.identity().fromSource() == null && (isHeld || isStored(rows))) {
      TreeReader source = next.trees().open(rows.sourceRows());
      return key -> source.get(key) != null;
    }
    if (next.identity().isOwnKey() && next.isBuilt()) {
      TableReader shown = rows.ownReader(next.table(), next.trees());
      return key -> shown.get(key) != null;
    }
    if (next.identity().isOwnKey() && !next.leavesHold() && present != null) {
      TableReader shown = present.ownReader(former.table(), before.baseTrees(store));
      return key -> shown.get(key) != null;
    }
    if (later != null) {
      return keysOf(later.reader(), later.newKey());
    }
    return present == null || next.leavesHold()
        ? _ -> true
        : mappings
            .sourceKey(present, before.base(), next.version())
            .map(key -> keysOf(before.baseTrees(store).open(present.sourceRows()), key))
            .orElse(_ -> true);
  }

  private static Predicate<Bytes> keysOf(TreeReader rows, RowMapping key) {
    if (rows.count() > MOST_ROWS_AT_ONCE) {
      return _ -> true;
    }
    Function<Bytes, Optional<Bytes>> keys = RowIdentity.keysBy(key);
    Set<Bytes> all = new HashSet<>();
    try (RowCursor row = rows.scan(KeyRange.ALL, false)) {
      while (row.next()) {
        keys.apply(row.value()).ifPresent(all::add);
      }
    }
    return all::contains;
  }

  private boolean isStored(BaseTable rows) {
    return store.forest().trees().get(rows.sourceRows()) instanceof TreeDef.Root root
        && root.layout().equals(rows.source().layout());
  }
}
